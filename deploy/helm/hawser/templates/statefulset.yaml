apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ include "hawser.name" . }}
  labels: {{- include "hawser.labels" . | nindent 4 }}
  annotations:
    checksum/pods: {{ include "hawser.podChecksum" . | quote }}
spec:
  serviceName: {{ include "hawser.name" . }}-servers
  replicas: {{ int .Values.servers }}
  # After a stop of all servers, none becomes ready until the others run too.
  podManagementPolicy: Parallel
  # The job in rollout.yaml restarts the pods, since Kubernetes would stop one while another is down.
  updateStrategy:
    type: OnDelete
  # That job leaves this time for leaderships and clients to return to a server before the next one stops.
  minReadySeconds: 30
  selector:
    matchLabels: {{- include "hawser.selector" . | nindent 6 }}
  template: {{- include "hawser.pod" . }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote .Values.storage.size }}}
