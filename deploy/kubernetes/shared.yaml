apiVersion: v1
kind: Namespace
metadata:
  name: understudy
  labels: { pod-security.kubernetes.io/enforce: restricted, pod-security.kubernetes.io/warn: restricted }
---
apiVersion: v1
kind: Service
metadata: { name: servers }
spec:
  clusterIP: None
  # Servers must find each other before they can be ready.
  publishNotReadyAddresses: true
  selector: { app: understudy, server: "true" }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: nodes }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: understudy, role: node } }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: managers }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: understudy, role: manager } }
