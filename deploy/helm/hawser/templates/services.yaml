# Gives each pod a name of its own. Servers must find each other before any of them is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ include "hawser.name" . }}-servers
  labels: {{- include "hawser.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "hawser.selector" . | nindent 4 }}
  ports:
    - {name: hawser, port: 7400, targetPort: hawser}
    - {name: monitor, port: 7490, targetPort: monitor}
---
# One address for any ready server, such as for an Ingress that browsers come through.
apiVersion: v1
kind: Service
metadata:
  name: {{ include "hawser.name" . }}
  labels: {{- include "hawser.labels" . | nindent 4 }}
spec:
  selector: {{- include "hawser.selector" . | nindent 4 }}
  ports:
    - {name: hawser, port: 7400, targetPort: hawser}
