# What `landfall roll-pods` may do: read this release's pods, and ask to evict them.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}-roll
  labels: {{- include "landfall.labels" . | nindent 4 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ .Release.Name }}-roll
  labels: {{- include "landfall.labels" . | nindent 4 }}
rules:
  {{- $pods := splitList " " (include "landfall.pods" .) | toJson }}
  - {apiGroups: [apps], resources: [statefulsets], verbs: [get], resourceNames: [{{ .Release.Name | quote }}]}
  - {apiGroups: [""], resources: [pods], verbs: [get], resourceNames: {{ $pods }}}
  - {apiGroups: [""], resources: [pods/eviction], verbs: [create], resourceNames: {{ $pods }}}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ .Release.Name }}-roll
  labels: {{- include "landfall.labels" . | nindent 4 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ .Release.Name }}-roll}
subjects:
  - {kind: ServiceAccount, name: {{ .Release.Name }}-roll, namespace: {{ .Release.Namespace | quote }}}
