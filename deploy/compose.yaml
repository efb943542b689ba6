# Three voters on one Docker host, to try Forkwood out. In this directory:
#
#   docker compose run --rm init
#   for k in 1 2 3; do docker compose run --rm node-$k found --config /cluster/server.toml; done
#   docker compose up -d
#   docker compose run --rm admin status
#
# Founding is a step of its own, because a server that has lost its volume must copy the state
# from the others and not start a chain of its own.
name: forkwood

x-forkwood: &forkwood
  image: forkwood
  build: { context: .., dockerfile: deploy/Dockerfile }

x-server: &server
  <<: *forkwood
  command: serve --config /cluster/server.toml
  restart: on-failure
  stop_grace_period: 30s
  ulimits: { nofile: 65536 }
  # The image has no HTTP client.
  healthcheck:
    test:
      - CMD
      - bash
      - -c
      - exec 3<>/dev/tcp/127.0.0.1/7480 && printf 'GET /ready HTTP/1.0\r\n\r\n' >&3 && grep -qx ready <&3
    interval: 10s

services:
  init:
    <<: *forkwood
    profiles: [tools]
    command: >-
      init --dir /var/lib/forkwood --voters node-1,node-2,node-3 --open-monitor
      --data-dir /var/lib/forkwood/data --voters-file /var/lib/forkwood-voters/voters
    volumes: ["configs:/var/lib/forkwood"]
  admin:
    <<: *forkwood
    profiles: [tools]
    environment: { FORKWOOD_CLUSTER: /var/lib/forkwood/client.toml }
    volumes: ["configs:/var/lib/forkwood"]
  # Each server sees its own directory only, and so not the authority's key.
  node-1:
    <<: *server
    volumes:
      - { type: volume, source: configs, target: /cluster, read_only: true, volume: { subpath: node-1 } }
      - data-1:/var/lib/forkwood
      - voters-1:/var/lib/forkwood-voters
  node-2:
    <<: *server
    volumes:
      - { type: volume, source: configs, target: /cluster, read_only: true, volume: { subpath: node-2 } }
      - data-2:/var/lib/forkwood
      - voters-2:/var/lib/forkwood-voters
  node-3:
    <<: *server
    volumes:
      - { type: volume, source: configs, target: /cluster, read_only: true, volume: { subpath: node-3 } }
      - data-3:/var/lib/forkwood
      - voters-3:/var/lib/forkwood-voters

volumes: { configs: {}, data-1: {}, data-2: {}, data-3: {}, voters-1: {}, voters-2: {}, voters-3: {} }
