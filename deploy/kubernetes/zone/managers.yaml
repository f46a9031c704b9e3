apiVersion: apps/v1
kind: StatefulSet
metadata: { name: manager }
spec:
  replicas: 1
  serviceName: servers
  # In the default order, a pod that is not ready keeps the later ones down, and it may need them.
  podManagementPolicy: Parallel
  selector: { matchLabels: { app: understudy, role: manager } }
  template:
    metadata:
      labels: { app: understudy, role: manager, server: "true" }
    spec:
      terminationGracePeriodSeconds: 30
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: { matchLabels: { app: understudy, role: manager } }
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: manager
          image: understudy
          args:
            - manager
            - --id=$(ID)
            - --zone=$(ZONE)
            - --host=$(POD).servers
            - --bind=$(POD_IP)
            - --port=7400
            - --http-port=7480
            - --dir=/data/manager
            - --tls=/keys
            - --managers=$(MANAGERS)
            # Take these three off once the cluster exists.
            - --init
            - --nodes=6
            - --partitions=900
          envFrom: [{ configMapRef: { name: understudy } }]
          env:
            - { name: ID, valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } } }
            - { name: ZONE, valueFrom: { fieldRef: { fieldPath: "metadata.labels['zone']" } } }
            - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
          startupProbe:
            httpGet: { path: /health, port: 7480, scheme: HTTPS }
            timeoutSeconds: 3
            failureThreshold: 180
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
            requests: { cpu: "2", memory: 4Gi }
            limits: { memory: 4Gi }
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
        - { name: keys, secret: { secretName: manager-keys } }
        - { name: proofs, emptyDir: { medium: Memory } }
        - { name: tmp, emptyDir: {} }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        # Name a class of local disks here.
        resources: { requests: { storage: 20Gi } }
