# Draining nodes takes one server at a time, and no ready one while another is not ready.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ include "hawser.name" . }}
  labels: {{- include "hawser.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- include "hawser.selector" . | nindent 6 }}
