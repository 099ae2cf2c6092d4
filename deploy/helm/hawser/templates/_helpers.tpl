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

{{/* As whom and where a pod runs. */}}
{{- define "hawser.podPlace" -}}
securityContext:
  runAsNonRoot: true
  {{- with int (ternary .Values.userId 10001 (hasKey .Values "userId")) }}
  runAsUser: {{ . }}
  runAsGroup: {{ . }}
  fsGroup: {{ . }}
  {{- end }}
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- with .Values.image.pullSecrets }}
imagePullSecrets: {{- toYaml . | nindent 8 }}
{{- end }}
{{- with .Values.priorityClassName }}
priorityClassName: {{ quote . }}
{{- end }}
{{- with .Values.nodeSelector }}
nodeSelector: {{- toYaml . | nindent 8 }}
{{- end }}
{{- with .Values.tolerations }}
tolerations: {{- toYaml . | nindent 8 }}
{{- end }}
{{- end -}}

{{- define "hawser.container" -}}
image: "{{ required "Set image.repository to where you have pushed the image." .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
imagePullPolicy: {{ .Values.image.pullPolicy }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end -}}

{{/* The whole cores that a pod asks for. Without a limit, the JVM would size its threads for the whole node. */}}
{{- define "hawser.cores" -}}
{{- $cpu := toString .Values.cpu -}}
{{ divf (trimSuffix "m" $cpu | float64) (ternary 1000 1 (hasSuffix "m" $cpu)) | ceil | max 2 }}
{{- end -}}

{{/* The metadata of a part of check.yaml. It takes the context, and the part's place in the order of creation. */}}
{{- define "hawser.checkHook" -}}
name: {{ include "hawser.name" (first .) }}-check
labels: {{- include "hawser.labels" (first .) | nindent 2 }}
annotations:
  helm.sh/hook: pre-upgrade,pre-rollback
  helm.sh/hook-weight: {{ last . | quote }}
  helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
  helm.sh/hook-output-log-policy: hook-failed
{{- end -}}
