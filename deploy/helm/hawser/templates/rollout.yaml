{{- /* This job replaces the outdated pods. It evicts them, so that the disruption budget counts them together with those of a drain. */}}
{{- $name := include "hawser.name" . }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}-rollout
  labels: {{- include "hawser.labels" . | nindent 4 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ $name }}-rollout
  labels: {{- include "hawser.labels" . | nindent 4 }}
rules:
  - {apiGroups: [apps], resources: [statefulsets], resourceNames: [{{ quote $name }}], verbs: [get]}
  {{- range $resource, $verbs := dict "pods" "get, delete" "pods/eviction" "create" }}
  - apiGroups: [""]
    resources: [{{ $resource }}]
    resourceNames: {{- range until (int $.Values.servers) }}
      - {{ $name }}-{{ . }}
      {{- end }}
    verbs: [{{ $verbs }}]
  {{- end }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ $name }}-rollout
  labels: {{- include "hawser.labels" . | nindent 4 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}-rollout}
subjects:
  - {kind: ServiceAccount, name: {{ $name }}-rollout, namespace: {{ quote .Release.Namespace }}}
---
# It is no hook, since 'helm upgrade --wait' runs those only once the pods are ready. Its name changes with each revision, and under
# 'helm template', which counts none, with each change to the pods.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}-rollout-{{ print .Release.Revision (include "hawser.podChecksum" .) | sha256sum | trunc 10 }}
  labels: {{- include "hawser.labels" . | nindent 4 }}
spec:
  # It waits for as long as a pod is down, and nothing else would finish its work.
  backoffLimit: 1000
  template:
    spec:
      serviceAccountName: {{ $name }}-rollout
      restartPolicy: OnFailure
      {{- include "hawser.podPlace" . | nindent 6 }}
      containers:
        - name: rollout
          {{- include "hawser.container" . | nindent 10 }}
          command: [hawser, roll-out, {{ quote .Release.Namespace }}, {{ quote $name }}]
          resources:
            requests: {cpu: 100m, memory: 256Mi}
            limits: {memory: 256Mi}
