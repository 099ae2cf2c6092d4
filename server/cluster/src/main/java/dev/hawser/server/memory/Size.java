package dev.hawser.server.memory;

import dev.hawser.kernel.lookup.Extract;
import dev.hawser.replication.world.Mesh;

/**
 * The sizes that decide which path some work takes: whether it is split, paced or put off. No answer rests on one. The simulation has
 * little data, so it draws each of them from 1 up to its shipped value.
 */
public enum Size {
    FULL_BATCH_BYTES(1 << 20),
    FLIGHTS(16),

    /** A batch of so many commands is worth its packets, and a larger one would keep a hot key waiting. */
    PACED_COMMANDS(256),

    /** A hot key does not wait until so many commands have been decided, sent and applied along with its own. */
    FEW_COMMANDS(16),

    /** The mesh tracks only messages of this size. */
    LARGE_ANSWER_BYTES(Mesh.LARGE_MESSAGE_BYTES),
    LARGE_ANSWERS_BYTES_PER_LANE(1 << 20),
    EXTRACT_BYTES(Extract.FULL_BYTES),

    /** An extract ends once the search for other spellings has taken so many. */
    EXTRACT_STEPS(4_000),
    FEW_HITS(1_000),

    /** Each attempt is compared with no more starved reads than these. Their gaps also serve other reads of the same keys. */
    STARVED_READS(16),
    OBJECTS_PER_INDEX_SLICE(1_024),
    BUSY_FEED_BYTES(16 << 10),

    /** The mesh would ask for a receipt for a parcel of twice this size. */
    FULL_BUNDLE_BYTES(16 << 10),

    /** Behind so many earlier attempts, as in a paced group, a bundle mostly has to wait for its batch anyway. */
    MANY_AWAITED(8),

    /** A hub that catches up puts this much ahead of the votes in the server's network, and a rewind sends it again. */
    FEED_WINDOW_BYTES(1 << 20),
    /** A follower whose group commits fewer in ten ticks asks for no sample of its traffic, since cold code would carry those. */
    SHADOWED_COMMITS(2_000),

    SAMPLE_BYTES(4 << 20),

    /** A shadow that has played so many has had what runs once for each batch compiled too. */
    WARMING_ATTEMPTS(1_000_000),

    QUEUED_COMMANDS(50_000),
    BUNDLED_ATTEMPTS(50_000),
    WAITING_READS(4_096),
    VOTE_EXCHANGES(200_000),
    OPEN_COPIES(256),

    /** A file of the history refers to an earlier copy of a value from this size on. A shorter one is not worth a read of the file. */
    LONG_HISTORY_VALUE_BYTES(128),
    VOTES_AT_FOLLOWER_BYTES(4 << 20);

    private final int shipped;

    Size(int shipped) {
        this.shipped = shipped;
    }

    public int shipped() {
        return shipped;
    }
}
