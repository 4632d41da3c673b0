apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "tidemark.labels" . }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ include "tidemark.labels" . }}
