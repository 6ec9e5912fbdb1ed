name: events
columns: {id: int, kind: string, day: date}
key: [id]
shards: {count: 4, column: id, rule: modulo}
archive:
  path: s3://example/events/kind={kind}/
source:
  path: s3://example/export/shard={shard}/
