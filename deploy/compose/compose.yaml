# Three servers on one machine, for development. docs/containers.md explains it.
#
#   docker compose run --rm init    # Once: creates the cluster.
#   docker compose up --detach

x-image: &image ${HAWSER_IMAGE:-hawser:0.7.0}
x-config: &config ./hawser.toml:/etc/hawser/hawser.toml:ro

x-server: &server
  image: *image
  restart: unless-stopped
  # A stopping server first moves its clients and hands over its leaderships.
  stop_grace_period: 30s
  healthcheck:
    test: [CMD, hawser-ready]
    interval: 5s
    timeout: 5s
    start_period: 60s

services:
  hawser-1:
    <<: *server
    command: server --config /etc/hawser/hawser.toml --id 1 --set advertise=hawser-1:7400
    ports: ["127.0.0.1:7401:7400"]
    volumes: [*config, "data-1:/var/lib/hawser"]

  hawser-2:
    <<: *server
    command: server --config /etc/hawser/hawser.toml --id 2 --set advertise=hawser-2:7400
    ports: ["127.0.0.1:7402:7400"]
    volumes: [*config, "data-2:/var/lib/hawser"]

  hawser-3:
    <<: *server
    command: server --config /etc/hawser/hawser.toml --id 3 --set advertise=hawser-3:7400
    ports: ["127.0.0.1:7403:7400"]
    volumes: [*config, "data-3:/var/lib/hawser"]

  # 'up' leaves this out. If it ran by itself, a first server that had lost its volume would start a second cluster.
  init:
    image: *image
    profiles: [init]
    command: init --config /etc/hawser/hawser.toml --id 1 --set advertise=hawser-1:7400 --replicas 3
    volumes: [*config, "data-1:/var/lib/hawser"]

volumes:
  data-1:
  data-2:
  data-3:
