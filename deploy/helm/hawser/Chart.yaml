apiVersion: v2
name: hawser
description: Live shared objects with optimistic, strictly serializable transactions
type: application
version: 0.7.0
appVersion: 0.7.0
