{{/* The configuration file that all servers share. files/start adds each one's id and address. */}}
{{- define "hawser.configuration" -}}
listen = "0.0.0.0:7400"
data = "/var/lib/hawser/data"
memory = "{{ int .Values.heapMiB }}m"
monitor.listen = "0.0.0.0:7490"
{{- range $pod, $address := include "hawser.addresses" . | splitList "," }}
seeds.{{ add1 $pod }} = {{ quote $address }}
{{- end }}
{{- with .Values.security }}
{{- if .enabled }}
security.certificate = "../tls/tls.crt"
security.key = "../tls/tls.key"
security.authority = "../tls/ca.crt"
{{- if eq (empty .tokenKeys) (empty .jwksUrl) }}
{{- fail "Set either security.tokenKeys or security.jwksUrl, so that the servers can check access tokens." }}
{{- else if .tokenKeys }}
security.token-key = "token-keys"
{{- else if empty .tokenAudience }}
{{- fail "Set security.tokenAudience to what a token's aud must hold, or the servers would take tokens that were made for other services." }}
{{- else }}
security.jwks-url = {{ quote .jwksUrl }}
{{- end }}
{{- if .tokenAudience }}
security.token-audience = {{ quote .tokenAudience }}
{{- end }}
{{- else }}
security.allow-unsecured-network = true
{{- end }}
{{- end }}
{{- range $key, $value := .Values.settings }}
{{ $key }} = {{ toJson $value }}
{{- end }}
{{- end -}}
