# For clients. It leads only to pods that are ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "tidemark.labels" . }}
spec:
  selector: {{ include "tidemark.labels" . }}
  ports:
    - {name: sql, port: {{ .Values.port }}}
    - {name: console, port: {{ add .Values.port 2 }}}
---
# The pods' names. They must find each other before any is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{ include "tidemark.labels" . }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ include "tidemark.labels" . }}
  ports:
    - {name: nodes, port: {{ add1 .Values.port }}}
