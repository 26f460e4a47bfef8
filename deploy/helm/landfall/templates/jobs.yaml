{{- $secret := tpl .Values.resumeSecret . }}
{{- /* Only a live cluster has the keys, and `helm template` sees none. */}}
{{- if and $secret (lookup "v1" "Secret" .Release.Namespace .Values.keysSecret) (not (lookup "v1" "Secret" .Release.Namespace $secret)) }}
{{- fail (printf "make the Secret %s, with a token that grants resume under the key token, so that a power cut needs nobody. Or set resumeSecret to nothing, and run landfall resume yourself" $secret) }}
{{- end }}
{{- range $job := compact (list "roll" (and $secret "resume")) }}
{{- with $ }}
---
# Each run starts from the present values, on any machine that works, and a failure shows as a failed Job.
apiVersion: batch/v1
kind: CronJob
metadata:
  name: {{ .Release.Name }}-{{ $job }}
  labels: {{- include "landfall.labels" . | nindent 4 }}
spec:
  schedule: "* * * * *"
  # A run on a machine that has died must not hold up the next.
  concurrencyPolicy: Replace
  startingDeadlineSeconds: 50
  successfulJobsHistoryLimit: 1
  jobTemplate:
    spec:
      backoffLimit: 0
      template:
        metadata:
          # Not the nodes' labels, by which the Services and the disruption budget would count it.
          labels: {app.kubernetes.io/name: landfall-{{ $job }}, app.kubernetes.io/instance: {{ .Release.Name | quote }}}
        spec:
          restartPolicy: Never
          enableServiceLinks: false
          imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
          nodeSelector: {{ toJson .Values.nodeSelector }}
          tolerations: {{ toJson .Values.tolerations }}
          securityContext:
            runAsNonRoot: true
            runAsUser: 10001
            runAsGroup: 10001
            fsGroup: 10001
            seccompProfile: {type: RuntimeDefault}
          containers:
            - name: {{ $job }}
              image: {{ .Values.image | quote }}
              resources:
                requests: {cpu: 250m, memory: 512Mi}
                limits: {memory: 512Mi}
              securityContext:
                allowPrivilegeEscalation: false
                readOnlyRootFilesystem: true
                capabilities: {drop: [ALL]}
          {{- if eq $job "roll" }}
              args: [roll-pods, {{ .Release.Name | quote }}]
              volumeMounts:
                - {name: tmp, mountPath: /tmp}
          serviceAccountName: {{ .Release.Name }}-roll
          volumes:
            - {name: tmp, emptyDir: {}}
          {{- else }}
              args: {{ splitList " " (print "resume --wait 40 " (include "landfall.addresses" .)) | toJson }}
              env:
                - {name: LANDFALL_CA, value: /keys/ca.crt}
                - {name: LANDFALL_TOKEN_FILE, value: /keys/token}
              volumeMounts:
                - {name: tmp, mountPath: /tmp}
                - {name: keys, mountPath: /keys, readOnly: true}
          automountServiceAccountToken: false
          volumes:
            - {name: tmp, emptyDir: {}}
            - name: keys
              projected:
                defaultMode: 0440
                sources:
                  - secret: {name: {{ .Values.keysSecret | quote }}, items: [{key: ca.crt, path: ca.crt}]}
                  - secret: {name: {{ $secret | quote }}, items: [{key: token, path: token}]}
          {{- end }}
{{- end }}
{{- end }}
