# Drains and rollouts together take one server at a time, and no ready one while another is not ready.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ include "hawser.name" . }}
  labels: {{- include "hawser.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  # A pod that is not ready may only lack a majority, and be needed for the next one.
  unhealthyPodEvictionPolicy: IfHealthyBudget
  selector:
    matchLabels: {{- include "hawser.selector" . | nindent 6 }}
