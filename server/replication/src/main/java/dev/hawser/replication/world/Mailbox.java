package dev.hawser.replication.world;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Where a message between servers goes: one part of one server. */
public record Mailbox(int server, Kind kind, int number) {
    /** The parts of a server that receive messages. */
    public enum Kind {
        /** The server as a whole; the number is 0. */
        SERVER,
        /** A replica's consensus traffic; the number is its group. */
        RAFT,
        /** A replica's state machine and leader; the number is its group. */
        GROUP,
        /** The part of a gateway that follows groups; the number is 0. */
        HUB,
        /** A part of a gateway that serves sessions; the number is the lane. */
        LANE,

        /** A store's history if the number is 0, and otherwise what reads it for the lane before that number. */
        HISTORY
    }

    @Override
    public int hashCode() {
        // An enum's own hash differs between runs, which would make a simulation unrepeatable.
        return (server * 31 + kind.ordinal()) * 1021 + number;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Mailbox that && server == that.server && kind == that.kind && number == that.number;
    }

    /** Returns the mailbox of a server as a whole. */
    public static Mailbox ofServer(int server) {
        return new Mailbox(server, Kind.SERVER, 0);
    }

    public void write(ByteWriter out) {
        out.writeVarint(server).writeEnum(kind).writeVarint(number);
    }

    public static Mailbox read(ByteReader in) {
        return new Mailbox(in.readInt(), in.readEnum(Kind.values()), in.readInt());
    }
}
