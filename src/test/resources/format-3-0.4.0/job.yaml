name: notes
columns: {workspace: int, id: int, title: string, body: string}
key: [workspace, id]
range: {column: id, before: 100}
shards: {count: 3, column: workspace, rule: modulo}
archive:
  path: s3://example/archive/workspace={workspace}/
source:
  path: s3://example/source/shard={shard}/
