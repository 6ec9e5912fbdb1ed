name: half
columns: {workspace: int, id: int, title: string, body: string}
key: [workspace, title]
shards: {count: 3, column: workspace, rule: modulo}
archive:
  path: s3://example/half/archive/workspace={workspace}/
source:
  path: s3://example/half/source/shard={shard}/
