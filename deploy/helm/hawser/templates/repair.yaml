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
---
# It is no hook, since 'helm upgrade --wait' runs those only once the pods are ready. Its name changes with each revision, and under
# 'helm template', which counts none, with each change to the pods.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}-repair-{{ print .Release.Revision (include "hawser.podChecksum" .) | sha256sum | trunc 10 }}
  labels: {{- include "hawser.labels" . | nindent 4 }}
spec:
  activeDeadlineSeconds: 1800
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
