apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [../zone]
nameSuffix: -c
labels: [{ pairs: { zone: "2" }, includeSelectors: true }]
# Change one zone's tag at a time, and wait until its pods are ready.
images: [{ name: understudy, newTag: 0.1.0 }]
patches:
  - target: { kind: StatefulSet }
    patch: '[{ "op": "add", "path": "/spec/template/spec/nodeSelector", "value": { "topology.kubernetes.io/zone": "zone-c" } }]'
  # A pod's number is its id, so no two zones may share one.
  - target: { name: node }
    patch: '[{ "op": "add", "path": "/spec/ordinals", "value": { "start": 200 } }]'
  - target: { name: manager }
    patch: '[{ "op": "add", "path": "/spec/ordinals", "value": { "start": 2 } }]'
