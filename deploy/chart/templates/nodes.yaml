{{- $name := .Release.Name }}
{{- $suffix := printf "%s.svc:%d" .Release.Namespace (add1 .Values.port) }}
{{- $coordinators := list }}
{{- range until 3 }}
{{- $coordinators = append $coordinators (printf "%s-%d=%s-%d.%s-nodes.%s" $name . $name . $name $suffix) }}
{{- end }}
{{- range $role, $set := include "tidemark.sets" . | fromYaml }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $set.name }}
  labels: {{ toJson $set.labels }}
spec:
  serviceName: {{ $set.domain }}
  replicas: {{ $set.size.replicas }}
  # No pod is ready until all coordinators run.
  podManagementPolicy: Parallel
  # A node that has restarted gets its share of the work back gradually.
  minReadySeconds: 30
  selector:
    matchLabels: {{ toJson $set.labels }}
  # Nothing here may depend on the number of pods, or adding one would restart all the others.
  template:
    metadata:
      labels: {{ toJson $set.labels }}
    spec:
      terminationGracePeriodSeconds: 20
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 5440, fsGroupChangePolicy: OnRootMismatch}
      topologySpreadConstraints:
        {{- range list "kubernetes.io/hostname" "topology.kubernetes.io/zone" }}
        - topologyKey: {{ . }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{ toJson $set.labels }}
        {{- end }}
      containers:
        - name: node
          image: {{ quote $.Values.image }}
          args:
            - node
            - --create-cluster
            {{- if eq $role "serving" }}
            - --roles=serving
            {{- end }}
            - --name=$(POD)
            - --cluster-id={{ $.Release.Namespace }}-{{ $name }}
            - --coordinators={{ join "," $coordinators }}
            - --advertise=$(POD).{{ $set.domain }}.{{ $suffix }}
            - --sql=0.0.0.0:{{ $.Values.port }}
            - --listen=0.0.0.0:{{ add1 $.Values.port }}
            - --http=0.0.0.0:{{ add $.Values.port 2 }}
            - --machine=$(MACHINE)
            - --zone=$(ZONE)
            - --lanes={{ $set.size.cpus }}
            - --memory={{ $set.size.memoryGiB }}g
            # The volume's own folder belongs to root.
            - --data-dir=/var/lib/tidemark/data
            - --credentials=/etc/tidemark
            {{- range $.Values.nodeOptions }}
            - {{ quote . }}
            {{- end }}
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            # A pod comes back at another address.
            - {name: TIDEMARK_JAVA_OPTS, value: -Dsun.net.inetaddr.ttl=1 -Dsun.net.inetaddr.negative.ttl=1}
          # A limit on CPU time would stop the node for a part of every 100 ms.
          resources:
            requests: {cpu: {{ $set.size.cpus }}, memory: {{ add1 $set.size.memoryGiB }}Gi}
            limits: {memory: {{ add1 $set.size.memoryGiB }}Gi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          # A new coordinator opens this port only once it has heard from the others.
          startupProbe:
            httpGet: {path: /health, port: {{ add $.Values.port 2 }}, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /health, port: {{ add $.Values.port 2 }}, scheme: HTTPS}
            timeoutSeconds: 15
            periodSeconds: 20
          readinessProbe:
            httpGet: {path: /ready, port: {{ add $.Values.port 2 }}, scheme: HTTPS}
            timeoutSeconds: 3
            periodSeconds: 2
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidemark}
            - {name: credentials, mountPath: /etc/tidemark, readOnly: true}
      volumes:
        - name: credentials
          secret: {secretName: {{ $.Values.credentialsSecret }}, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storageClassName }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ $set.size.disk }}}
{{- end }}
