apiVersion: v2
name: tidemark
description: A Tidemark cluster in which each pod is a worker and a gateway, and the first three are coordinators.
version: 0.1.0
