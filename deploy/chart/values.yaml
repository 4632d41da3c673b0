# What deploy/Dockerfile has built, as NAME:TAG. It is required.
image: ""
# The secret with the files of `tidemark credentials`.
credentialsSecret: tidemark-credentials

# At least 3. Before you lower it, run remove_nodes for the last pods.
replicas: 3
cpus: 4
memoryGiB: 16
disk: 100Gi
# Empty for the default class. Each commit waits for its fsync.
storageClassName: ""

# Serving nodes, which the service NAME-queries leads to. Each holds all rows of all views.
serving:
  # Unless you set it, there are two from eight replicas on, and otherwise none.
  # replicas: 2
  cpus: 8
  memoryGiB: 32
  disk: 300Gi

# SQL. Other nodes connect to the next port, and the console has the one after that.
port: 5440
# Further options of `tidemark node`, such as --shards=64.
nodeOptions: []
