{{- if .Capabilities.APIVersions.Has "monitoring.coreos.com/v1" }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ include "hawser.name" . }}
  labels: {{- include "hawser.labels" . | nindent 4 }}
spec:
  selector:
    matchLabels: {{- include "hawser.selector" . | nindent 6 }}
  podMetricsEndpoints:
    - port: monitor
{{- end }}
