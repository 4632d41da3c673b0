{{- define "tidemark.labels" -}}
{app.kubernetes.io/name: tidemark, app.kubernetes.io/instance: {{ quote .Release.Name }}}
{{- end }}
