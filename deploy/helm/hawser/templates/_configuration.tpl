{{/* The configuration file that all servers share. files/start adds each one's id, address and heap. */}}
{{- define "hawser.configuration" -}}
listen = "0.0.0.0:7400"
data = "/var/lib/hawser/data"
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
{{- else if empty .tokenAudience }}
{{- fail "Set security.tokenAudience to what a token's aud must hold, or the servers would take tokens that were made for other services. The tokens of a cluster that ran without it have 'hawser'." }}
{{- else if .tokenKeys }}
security.token-key = "token-keys"
{{- else }}
security.jwks-url = {{ quote .jwksUrl }}
{{- end }}
{{- if contains "\nsecurity.token-issuer =" (include "hawser.settings" (list "" $.Values.settings)) }}
{{- fail "Move security.token-issuer from settings to the value security.tokenIssuer." }}
{{- else if or (empty .tokenIssuer) (and .jwksUrl (eq (toString .tokenIssuer) "none")) }}
{{- fail "Set security.tokenIssuer to what a token's iss must be. With security.tokenKeys it may be 'none', for tokens that have no iss, such as those of 'hawser security token'." }}
{{- else if ne .tokenIssuer "none" }}
security.token-issuer = {{ quote .tokenIssuer }}
{{- end }}
security.token-audience = {{ quote .tokenAudience }}
{{- else }}
security.allow-unsecured-network = true
{{- end }}
{{- end }}
{{- include "hawser.settings" (list "" .Values.settings) }}
{{- end -}}

{{/* Takes a prefix and settings, which may be nested, as 'helm --set' makes them. */}}
{{- define "hawser.settings" -}}
{{- $prefix := first . -}}
{{- range $key, $value := last . }}
{{- $name := ternary $key (toJson $key) (regexMatch "^[\\w.-]+$" $key) | print $prefix }}
{{- if kindIs "map" $value }}
{{- include "hawser.settings" (list (print $name ".") $value) }}
{{- else }}
{{ $name }} = {{ toJson $value }}
{{- end }}
{{- end }}
{{- end -}}
