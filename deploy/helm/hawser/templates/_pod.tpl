{{/* The template of the servers' pods. Any change to it restarts them. */}}
{{- define "hawser.pod" -}}
{{- $heap := int .Values.heapMiB }}
{{- $memory := printf "%dMi" (add $heap (max 1024 (div $heap 4))) }}
    metadata:
      labels: {{- include "hawser.labels" . | nindent 8 }}
      annotations:
        # A server reads its configuration only when it starts, so a change must restart it.
        checksum/configuration: {{ include "hawser.configuration" . | sha256sum | quote }}
        {{- with .Values.podAnnotations }}{{ toYaml . | nindent 8 }}{{ end }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # A stopping server first moves its clients and hands over its leaderships, which takes up to 18 s.
      terminationGracePeriodSeconds: 30
      {{- include "hawser.podPlace" . | nindent 6 }}
      {{- if .Values.oneServerPerNode }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "hawser.selector" . | nindent 18 }}
      {{- end }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "hawser.selector" . | nindent 14 }}
      containers:
        - name: hawser
          {{- include "hawser.container" . | nindent 10 }}
          {{- if .Values.stopped }}
          command: [bash, -c, "trap exit TERM; sleep infinity & wait"]
          {{- else }}
          command: [/etc/hawser/config/start]
          {{- end }}
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - {name: POD_DOMAIN, value: {{ include "hawser.domain" . | quote }}}
            # It is here and not in the shared configuration, so that it changes together with the pod's limit.
            - {name: POD_HEAP, value: {{ $heap }}m}
            - name: POD_ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
            {{- if not (contains "\nhistory.size =" (include "hawser.settings" (list "" .Values.settings))) }}
            - {name: POD_HISTORY, value: {{ include "hawser.historyMiB" . }}m}
            {{- end }}
            {{- if .Values.stopped }}
            - {name: HAWSER_STOPPED, value: "true"}
            # No server needs the memory, and a recovery does.
            - {name: HAWSER_JAVA_OPTS, value: "-Xmx{{ $heap }}m"}
            {{- else }}
            - {name: HAWSER_JAVA_OPTS, value: {{ printf "-XX:ActiveProcessorCount=%s %s" (include "hawser.cores" .) .Values.javaOptions | quote }}}
            {{- end }}
            # For commands that an operator runs inside a pod.
            - {name: HAWSER_CONNECT, value: "$(POD_NAME).$(POD_DOMAIN):7400"}
            {{- if .Values.security.enabled }}
            - {name: HAWSER_TRUST, value: /etc/hawser/tls/ca.crt}
            {{- end }}
          ports:
            - {name: hawser, containerPort: 7400}
            - {name: monitor, containerPort: 7490}
          {{- if not .Values.stopped }}
          # Neither of these two depends on other servers, so an outage of the cluster restarts no pod.
          startupProbe:
            httpGet: {path: /health, port: monitor}
            periodSeconds: 5
            timeoutSeconds: 6
            failureThreshold: 120
          livenessProbe:
            httpGet: {path: /health, port: monitor}
            periodSeconds: 10
            timeoutSeconds: 6
            failureThreshold: 6
          {{- end }}
          # The disruption budget goes by this. With a cut path the cluster needs the third server, so both ends count as down.
          readinessProbe:
            httpGet: {path: "/serving?paths=whole", port: monitor}
            # Before 1.34, Kubernetes ignores minReadySeconds for pods that start in parallel.
            initialDelaySeconds: 30
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 2
          resources:
            requests: {cpu: {{ quote .Values.cpu }}, memory: {{ $memory }}}
            limits: {memory: {{ $memory }}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/hawser}
            - {name: config, mountPath: /etc/hawser/config, readOnly: true}
            - {name: tmp, mountPath: /tmp}
            {{- with .Values.extraVolumeMounts }}{{ toYaml . | nindent 12 }}{{ end }}
            {{- if .Values.security.enabled }}
            - {name: tls, mountPath: /etc/hawser/tls, readOnly: true}
            {{- end }}
      volumes:
        - name: config
          configMap: {name: {{ include "hawser.name" . }}, defaultMode: 365} # r-xr-xr-x
        - name: tmp
          emptyDir: {}
        {{- with .Values.extraVolumes }}{{ toYaml . | nindent 8 }}{{ end }}
        {{- if .Values.security.enabled }}
        - name: tls
          secret:
            secretName: {{ required "Set security.tlsSecret to the Secret that has the servers' certificate." .Values.security.tlsSecret | quote }}
            defaultMode: 288 # r--r-----
        {{- end }}
{{- end -}}

{{- define "hawser.podChecksum" -}}
{{ include "hawser.pod" . | sha256sum }}
{{- end -}}
