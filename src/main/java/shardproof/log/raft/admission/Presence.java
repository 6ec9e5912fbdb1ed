package shardproof.log.raft.admission;

import java.util.UUID;

/**
 * What each control node's process puts into the work store, and tells its peers. Since it is random, a node that finds
 * it in its own store shares that store with the process.
 *
 * @param issued orders the credentials of one name
 */
public record Presence(String name, long issued, UUID process) {}
