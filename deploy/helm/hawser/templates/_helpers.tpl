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

{{/* The history gets what the volume has left beside the data, which takes up to half of the heap and four times that on disk, and 2 GiB. */}}
{{- define "hawser.historyMiB" -}}
{{- $size := .Values.storage.size -}}
{{- $unit := regexFind "[A-Za-z]*$" $size -}}
{{- $bytes := get (dict "" 1 "M" 1e6 "G" 1e9 "T" 1e12 "Mi" 1048576 "Gi" 1073741824 "Ti" 1099511627776) $unit | required "Give storage.size in M, G, T, Mi, Gi or Ti." -}}
{{- $volume := divf (mulf (trimSuffix $unit $size | float64) $bytes) 1048576 | int -}}
{{ sub $volume (add (mul 2 (int .Values.heapMiB)) 2048) | max (div $volume 10) | min 32768 }}
{{- end -}}

{{/* The metadata of a part of check.yaml. It takes the context, and the part's place in the order of creation.
A rollback has no check, as Helm would stay pending for good once that had failed. */}}
{{- define "hawser.checkHook" -}}
name: {{ include "hawser.name" (first .) }}-check
labels: {{- include "hawser.labels" (first .) | nindent 2 }}
annotations:
  helm.sh/hook: pre-upgrade
  helm.sh/hook-weight: {{ last . | quote }}
  helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
  helm.sh/hook-output-log-policy: hook-failed
{{- end -}}
