apiVersion: v1
kind: Service
metadata: { name: gateway }
spec:
  selector: { app: understudy, role: gateway }
  ports: [{ name: redis, port: 6379 }]
---
apiVersion: apps/v1
kind: Deployment
metadata: { name: gateway }
spec:
  replicas: 2
  selector: { matchLabels: { app: understudy, role: gateway } }
  template:
    metadata:
      labels: { app: understudy, role: gateway }
    spec:
      # Its drain takes up to 35 s.
      terminationGracePeriodSeconds: 40
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: gateway
          image: understudy:0.1.0
          args: [gateway, --host=$(POD_IP), --port=6379, --tls=/keys, --cluster=$(MANAGERS)]
          envFrom: [{ configMapRef: { name: understudy } }]
          env:
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
          readinessProbe: { tcpSocket: { port: 6379 } }
          resources:
            requests: { cpu: "2", memory: 2Gi }
            limits: { memory: 2Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: keys, mountPath: /keys, readOnly: true }
            - { name: tmp, mountPath: /tmp }
      volumes:
        - { name: keys, secret: { secretName: gateway-keys } }
        - { name: tmp, emptyDir: {} }
