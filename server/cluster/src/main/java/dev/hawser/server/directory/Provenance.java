package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.wire.Problem;

/**
 * Where a cluster's first data comes from.
 *
 * @param backup names the backup that the cluster is restored from, or is 0
 * @param startTime cluster time is never below this, which is the backup's time
 */
public record Provenance(Phase phase, long backup, long startTime) {
    /** How far a restore has come. */
    public enum Phase {
        SERVING,
        AWAITING_RESTORE,
        RESTORING
    }

    /**
     * What the process that restores puts before each share's name. No name can start so, and until the restore has
     * finished no share can be reached in any other way.
     */
    public static final String RESTORING_PREFIX = "*restoring/";

    /** Returns the name by which the process that restores asks for a share. A generation other than 0 follows a '*'. */
    public static String restoringName(String name, long generation) {
        return RESTORING_PREFIX + name + (generation == 0 ? "" : "*" + generation);
    }

    /** Tells whether no share can be asked for by so long a name, even in a restore. */
    public static boolean isTooLong(String asked) {
        int added = asked.startsWith(RESTORING_PREFIX)
                ? restoringName("", Long.MAX_VALUE).length()
                : 0;
        return asked.length() > Shares.MAX_NAME_BYTES + added;
    }

    public boolean isRestoring(long thatBackup) {
        return phase == Phase.RESTORING && backup == thatBackup;
    }

    /** Refuses a request that does not suit the phase. */
    public void admit(boolean partOfRestore) {
        if (partOfRestore) {
            Refusal.unless(phase == Phase.RESTORING, "no restore is under way");
        } else if (phase != Phase.SERVING) {
            throw new Refusal(
                    Problem.Code.UNAVAILABLE, "this cluster serves nothing until 'hawser restore' has finished");
        }
    }

    void write(ByteWriter out) {
        out.writeEnum(phase).writeLong(backup).writeVarint(startTime);
    }

    static Provenance read(ByteReader in) {
        return new Provenance(in.readEnum(Phase.values()), in.readLong(), in.readVarint());
    }
}
