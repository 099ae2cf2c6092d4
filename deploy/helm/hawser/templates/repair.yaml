{{- /* A rollout waits for each pod to be ready, which none can be while the cluster is down. This job replaces the others. */}}
{{- $name := include "hawser.name" . }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}-repair
  labels: {{- include "hawser.labels" . | nindent 4 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ $name }}-repair
  labels: {{- include "hawser.labels" . | nindent 4 }}
rules:
  - {apiGroups: [apps], resources: [statefulsets], resourceNames: [{{ quote $name }}], verbs: [get]}
  - apiGroups: [""]
    resources: [pods]
    resourceNames: {{- range until (int .Values.servers) }}
      - {{ $name }}-{{ . }}
      {{- end }}
    verbs: [get, delete]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ $name }}-repair
  labels: {{- include "hawser.labels" . | nindent 4 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}-repair}
subjects:
  - {kind: ServiceAccount, name: {{ $name }}-repair, namespace: {{ quote .Release.Namespace }}}
{{- if .Release.IsUpgrade }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}-repair-{{ .Release.Revision }}
  labels: {{- include "hawser.labels" . | nindent 4 }}
spec:
  activeDeadlineSeconds: 600
  template:
    spec:
      serviceAccountName: {{ $name }}-repair
      restartPolicy: OnFailure
      {{- include "hawser.podPlace" . | nindent 6 }}
      containers:
        - name: repair
          {{- include "hawser.container" . | nindent 10 }}
          command: [hawser, replace-stuck-pods, {{ quote .Release.Namespace }}, {{ quote $name }}]
          resources:
            requests: {cpu: 100m, memory: 256Mi}
            limits: {memory: 256Mi}
{{- end }}
