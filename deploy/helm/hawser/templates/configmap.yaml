apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ include "hawser.name" . }}
  labels: {{- include "hawser.labels" . | nindent 4 }}
data:
  start: | {{- .Files.Get "files/start" | trim | nindent 4 }}
  create-cluster: | {{- .Files.Get "files/create-cluster" | trim | nindent 4 }}
  hawser.toml: | {{- include "hawser.configuration" . | nindent 4 }}
  {{- with .Values.security.tokenKeys }}
  token-keys: {{ kindIs "string" . | ternary . (toJson .) | quote }}
  {{- end }}
