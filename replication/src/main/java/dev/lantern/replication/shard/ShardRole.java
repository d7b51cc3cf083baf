package dev.lantern.replication.shard;

/**
 * What a {@link ShardReplica} is in its promised term. It has exactly one role at a time.
 *
 * <pre>
 * Follower -> Election   a view appoints this process in the promised term
 * Election -> Leader     the best sealed log is adopted
 * any      -> Follower   a view or a message carries a higher term
 * </pre>
 */
sealed interface ShardRole permits Follower, Election, Leader {
  void handleTick();
}
