package shardproof.input.database;

/**
 * Which server answered, and how far its log had got. On PostgreSQL it is only for the record: a replica and
 * a restored copy share their primary's identifier.
 */
public record ServerPosition(String version, String identifier, boolean readOnly, String logPosition) {}
