{{/* The sets of pods, by their role: the usual nodes, and the serving ones if there are any. */}}
{{- define "tidemark.sets" -}}
{{- $name := .Release.Name }}
{{- $serving := .Values.serving }}
{{- $count := hasKey $serving "replicas" | ternary $serving.replicas (ge (int .Values.replicas) 8 | ternary 2 0) }}
nodes:
  name: {{ $name }}
  domain: {{ $name }}-nodes
  labels: {app.kubernetes.io/name: tidemark, app.kubernetes.io/instance: {{ quote $name }}}
  size: {{ pick .Values "replicas" "cpus" "memoryGiB" "disk" | toJson }}
{{- if $count }}
serving:
  name: {{ $name }}-serving
  domain: {{ $name }}-serving
  labels: {app.kubernetes.io/name: tidemark-serving, app.kubernetes.io/instance: {{ quote $name }}}
  size: {{ merge (dict "replicas" $count) $serving | toJson }}
{{- end }}
{{- end }}
