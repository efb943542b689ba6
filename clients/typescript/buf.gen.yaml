version: v2
clean: true
inputs:
  - directory: ../../crates/proto
plugins:
  - local: protoc-gen-ts_proto
    out: src/generated
    opt:
      - env=node
      - forceLong=number
      - useOptionals=messages
      - oneof=unions-value
      - importSuffix=.js
      - outputServices=none
      - outputJsonMethods=false
      - useExactTypes=false
      - unrecognizedEnum=false
