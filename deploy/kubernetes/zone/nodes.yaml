apiVersion: apps/v1
kind: StatefulSet
metadata: { name: node }
spec:
  replicas: 2
  serviceName: servers
  # In the default order, a pod that is not ready keeps the later ones down, and it may need them.
  podManagementPolicy: Parallel
  selector: { matchLabels: { app: understudy, role: node } }
  template:
    metadata:
      labels: { app: understudy, role: node, server: "true" }
    spec:
      terminationGracePeriodSeconds: 30
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: { matchLabels: { app: understudy, role: node } }
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: node
          image: understudy
          args:
            - node
            - --id=$(ID)
            - --zone=$(ZONE)
            # Clients dial this name, also from other namespaces.
            - --host=$(POD).servers.$(NAMESPACE).svc
            - --bind=$(POD_IP)
            - --port=7400
            - --http-port=7480
            - --dir=/data/node
            - --tls=/keys
            - --managers=$(MANAGERS)
            - --rack=0
          envFrom: [{ configMapRef: { name: understudy } }]
          env:
            - { name: ID, valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } } }
            - { name: ZONE, valueFrom: { fieldRef: { fieldPath: "metadata.labels['zone']" } } }
            - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: NAMESPACE, valueFrom: { fieldRef: { fieldPath: metadata.namespace } } }
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
          startupProbe:
            httpGet: { path: /health, port: 7480, scheme: HTTPS }
            timeoutSeconds: 3
            # A week. Converting an earlier release's data can take hours, and a restart only delays it.
            failureThreshold: 60480
          livenessProbe:
            httpGet: { path: /health, port: 7480, scheme: HTTPS }
            timeoutSeconds: 3
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /ready, port: 7480, scheme: HTTPS }
            timeoutSeconds: 3
            periodSeconds: 3
          # A limit on the processors would freeze it in each period, like a pause.
          resources:
            requests: { cpu: "4", memory: 16Gi }
            limits: { memory: 16Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: keys, mountPath: /keys, readOnly: true }
            - { name: proofs, mountPath: /dev/shm }
            - { name: tmp, mountPath: /tmp }
      volumes:
        - { name: keys, secret: { secretName: node-keys } }
        - { name: proofs, emptyDir: { medium: Memory } }
        - { name: tmp, emptyDir: {} }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        # Name a class of local disks here.
        resources: { requests: { storage: 500Gi } }
