{{- $sets := include "tidemark.sets" . | fromYaml }}
# For clients. It leads only to pods that are ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson $sets.nodes.labels }}
spec:
  selector: {{ toJson $sets.nodes.labels }}
  ports:
    - {name: sql, port: {{ .Values.port }}}
    - {name: console, port: {{ add .Values.port 2 }}}
---
# For applications' queries. It leads to the serving nodes, if there are any.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-queries
  labels: {{ toJson $sets.nodes.labels }}
spec:
  selector: {{ toJson (default $sets.nodes $sets.serving).labels }}
  ports:
    - {name: sql, port: {{ .Values.port }}}
{{- range $sets }}
---
# The pods' names. They must find each other before any is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .domain }}
  labels: {{ toJson .labels }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ toJson .labels }}
  ports:
    - {name: nodes, port: {{ add1 $.Values.port }}}
{{- end }}
