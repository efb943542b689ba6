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

services:
  init:
    <<: *forkwood
    profiles: [tools]
    command: init --dir /var/lib/forkwood --voters node-1,node-2,node-3 --data-dir /var/lib/forkwood/data
    volumes: ["configs:/var/lib/forkwood"]
  admin:
    <<: *forkwood
    profiles: [tools]
    environment: { FORKWOOD_CLUSTER: /var/lib/forkwood/client.toml }
    volumes: ["configs:/var/lib/forkwood"]
  # Each server sees its own directory only, and so not the authority's key. It records the
  # voters there.
  node-1:
    <<: *server
    volumes:
      - { type: volume, source: configs, target: /cluster, volume: { subpath: node-1 } }
      - data-1:/var/lib/forkwood
  node-2:
    <<: *server
    volumes:
      - { type: volume, source: configs, target: /cluster, volume: { subpath: node-2 } }
      - data-2:/var/lib/forkwood
  node-3:
    <<: *server
    volumes:
      - { type: volume, source: configs, target: /cluster, volume: { subpath: node-3 } }
      - data-3:/var/lib/forkwood

volumes: { configs: {}, data-1: {}, data-2: {}, data-3: {} }
