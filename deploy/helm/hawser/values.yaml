# docs/containers.md explains how to install this chart.

image:
  # Required: where you have pushed the image.
  repository: ""
  # The default is the chart's appVersion.
  tag: ""
  pullPolicy: IfNotPresent
  pullSecrets: []

# How many servers to run. Pod N is the server with the id N + 1. Remove a server from the cluster before lowering this.
servers: 3

# The heap of each server. The pod asks for a quarter more, and at least 1024 MiB more.
heapMiB: 2048
# The cores that each pod asks for. There is no limit, because a throttled leader stalls every commit that it leads.
cpu: 2
javaOptions: ""

# Any other settings of docs/configuration.md, such as {"log.level": "debug", "threads.store": 4}.
settings: {}

storage:
  # The history takes what the data leaves of it. It cannot be changed later: to grow the volumes, edit their claims, and set history.size.
  size: 20Gi
  # The default is Kubernetes' default class. Choose an SSD, as every commit waits for an fsync.
  className: ""

security:
  # Without security, whoever can reach a pod may do everything.
  enabled: true
  # Required with security: a Secret with the servers' certificate as tls.crt and tls.key, and its authority as ca.crt.
  tlsSecret: ""
  # Required with security: either the public keys that sign access tokens, as JWKS or PEM, or the https address of a JWKS.
  tokenKeys: ""
  jwksUrl: ""
  # Required with security: what a token's aud must hold. Each cluster needs its own.
  tokenAudience: ""
  # Required with security: what a token's iss must be. With tokenKeys it may be "none", for tokens that have no iss.
  tokenIssuer: ""

# No two servers share a node. Turn this off only for a trial on fewer nodes than servers.
oneServerPerNode: true
nodeSelector: {}
tolerations: []
podAnnotations: {}
priorityClassName: ""
# With 0 the platform chooses the user, as OpenShift demands. It is never root.
userId: 10001
# More volumes for the servers, such as one with a trust store.
extraVolumes: []
extraVolumeMounts: []

# Keeps the pods and their volumes, and runs no server in them. It is for a recovery: see docs/containers.md.
stopped: false
