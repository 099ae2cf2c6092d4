{{- /* Refuses an upgrade whose restarts would have to wait. An image that cannot run fails here too, before any server has it. */}}
{{- if not .Values.stopped }}
{{- $name := include "hawser.name" . }}
apiVersion: v1
kind: ServiceAccount
metadata: {{- include "hawser.checkHook" (list . 0) | nindent 2 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {{- include "hawser.checkHook" (list . 0) | nindent 2 }}
rules:
  - {apiGroups: [apps], resources: [statefulsets], resourceNames: [{{ quote $name }}], verbs: [get]}
  # The pods cannot be named, as there may be more of them now than after the upgrade.
  - {apiGroups: [""], resources: [pods], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {{- include "hawser.checkHook" (list . 1) | nindent 2 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}-check}
subjects:
  - {kind: ServiceAccount, name: {{ $name }}-check, namespace: {{ quote .Release.Namespace }}}
---
apiVersion: batch/v1
kind: Job
metadata: {{- include "hawser.checkHook" (list . 2) | nindent 2 }}
spec:
  backoffLimit: 0
  activeDeadlineSeconds: 280
  template:
    spec:
      serviceAccountName: {{ $name }}-check
      restartPolicy: Never
      {{- include "hawser.podPlace" . | nindent 6 }}
      containers:
        - name: check
          {{- include "hawser.container" . | nindent 10 }}
          command: [hawser, check-rollout, {{ quote .Release.Namespace }}, {{ quote $name }}, --checksum, {{ include "hawser.podChecksum" . | quote }}]
          resources:
            requests: {cpu: 100m, memory: 256Mi}
            limits: {memory: 256Mi}
{{- end }}
