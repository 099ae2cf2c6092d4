package dev.hawser.replication.log;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;

/** How far a log reaches, or the furthest of several. An order to force a group says this of the replicas that were surveyed. */
public record Reach(Position last, Admissions admissions) {
    public static final Reach NONE = new Reach(Position.START, Admissions.NONE);

    public Reach max(Reach other) {
        return new Reach(last.max(other.last), admissions.max(other.admissions));
    }

    public void write(ByteWriter out) {
        last.write(out);
        admissions.write(out);
    }

    public static Reach read(ByteReader in) {
        return new Reach(Position.read(in), Admissions.read(in));
    }
}
