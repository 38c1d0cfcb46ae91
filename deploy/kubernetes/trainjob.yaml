# For Kubeflow Trainer 2. docs/kubernetes.md says how to make the image and the Secrets.
apiVersion: trainer.kubeflow.org/v1alpha1
kind: TrainingRuntime
metadata:
  name: torch-reshuffle
  labels: {trainer.kubeflow.org/framework: torch}
spec:
  mlPolicy:
    numNodes: 1
    torch: {}
  template:
    spec:
      # The pods meet by the first one's name, which must resolve before it is ready.
      network: {publishNotReadyAddresses: true}
      failurePolicy: {maxRestarts: 10}
      replicatedJobs:
        - name: node
          template:
            metadata:
              labels: {trainer.kubeflow.org/trainjob-ancestor-step: trainer}
            spec:
              # If one pod fails, all start again, and training resumes from its checkpoint.
              backoffLimit: 0
              template:
                spec:
                  restartPolicy: Never
                  securityContext: {runAsUser: 1000, runAsGroup: 1000, fsGroup: 1000}
                  containers:
                    - name: node
                      image: REGISTRY/trainer
                      env:
                        - {name: RESHUFFLE_CREDENTIALS, value: /mnt/credentials}
                        - {name: RESHUFFLE_DIR, value: /mnt/disk/reshuffle}
                        - {name: XDG_CACHE_HOME, value: /mnt/disk/cache}
                      volumeMounts:
                        - {name: disk, mountPath: /mnt/disk}
                        - {name: shared, mountPath: /mnt/shared}
                        - {name: shm, mountPath: /dev/shm}
                        - {name: master, mountPath: /mnt/credentials/master}
                        - {name: operator, mountPath: /mnt/credentials/operator}
                        - {name: relay, mountPath: /mnt/credentials/relay}
                        - {name: sender, mountPath: /mnt/credentials/sender}
                        - {name: worker, mountPath: /mnt/credentials/worker}
                  volumes:
                    - {name: disk, emptyDir: {}}
                    - {name: shared, persistentVolumeClaim: {claimName: shared}}
                    - {name: shm, emptyDir: {medium: Memory}}
                    - {name: master, secret: {secretName: reshuffle-master, defaultMode: 0440}}
                    - {name: operator, secret: {secretName: reshuffle-operator, defaultMode: 0440}}
                    - {name: relay, secret: {secretName: reshuffle-relay, defaultMode: 0440}}
                    - {name: sender, secret: {secretName: reshuffle-sender, defaultMode: 0440}}
                    - {name: worker, secret: {secretName: reshuffle-worker, defaultMode: 0440}}
---
apiVersion: trainer.kubeflow.org/v1alpha1
kind: TrainJob
metadata:
  name: digits
spec:
  runtimeRef: {kind: TrainingRuntime, name: torch-reshuffle}
  trainer:
    numNodes: 2
    resourcesPerNode:
      limits: {nvidia.com/gpu: "2"}
    command: [reshuffle, run, --job, digits, --corpus, /mnt/shared/digits/train, "--"]
    args: [torchrun, examples/train.py, /mnt/shared/digits, --checkpoint, /mnt/shared/model.pt]
