{{- define "hawser.name" -}}
{{- ternary .Release.Name (printf "%s-hawser" .Release.Name) (contains "hawser" .Release.Name) | trunc 44 | trimSuffix "-" -}}
{{- end -}}

{{/* The domain under which each pod has its own name. */}}
{{- define "hawser.domain" -}}
{{ include "hawser.name" . }}-servers.{{ .Release.Namespace }}.svc
{{- end -}}

{{- define "hawser.addresses" -}}
{{- range $pod := until (int .Values.servers) -}}
{{ if $pod }},{{ end }}{{ include "hawser.name" $ }}-{{ $pod }}.{{ include "hawser.domain" $ }}:7400
{{- end -}}
{{- end -}}

{{- define "hawser.selector" -}}
app.kubernetes.io/name: hawser
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end -}}

{{- define "hawser.labels" -}}
{{ include "hawser.selector" . }}
app.kubernetes.io/version: {{ .Chart.AppVersion | quote }}
app.kubernetes.io/managed-by: {{ .Release.Service }}
{{- end -}}
