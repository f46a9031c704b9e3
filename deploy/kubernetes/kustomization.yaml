# Three zones with two nodes and a manager each, and two gateways.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: understudy
resources: [shared.yaml, gateways.yaml, zone-0, zone-1, zone-2]
configMapGenerator:
  - name: understudy
    # A new name would restart every zone at once.
    options: { disableNameSuffixHash: true }
    literals:
      - MANAGERS=manager-a-0.servers:7400,manager-b-1.servers:7400,manager-c-2.servers:7400
