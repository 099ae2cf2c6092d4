package dev.hawser.replication.checkpoint;

/** A checkpoint that is durable on this server. */
public record StoredCheckpoint(CheckpointHeader header, long sizeBytes) {
    public long index() {
        return header.last().index();
    }
}
