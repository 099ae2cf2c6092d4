package dev.hawser.server.host.mesh;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.replication.world.Mailbox;

/** The tags on a connection between servers: a mailbox's kind and number, or a negative number for the mesh itself. */
final class Tags {
    /** A {@link Greeting}, first in both directions. */
    static final int GREETING = -1;
    /** Back to the sender, soon after any bytes arrived. */
    static final int ALIVE = -2;
    /** Back to the sender: a mailbox's tag and the index of its loop, as two four-byte numbers. */
    static final int REDIRECT = -3;

    /** Back to the sender, in place of a greeting: where another process with the sender's id runs. See {@link Runs}. */
    static final int TWIN = -4;

    /** To the receiver's first loop: the tag of each open mailbox and the index of its loop, as in {@link #REDIRECT}. */
    static final int MAILBOXES = -5;

    /** A message without meaning, which only makes sure that its connection works. */
    static final int KEEP_OPEN = -6;

    /** An empty message that follows each large one, and that the receiver sends back. */
    static final int RECEIPT = -7;

    /** Like {@link #TWIN}, after eight bytes with the version of the judge's directory. Releases before 0.7.0 do not know it. */
    static final int TWIN_AS_OF = -8;

    /** Is added to a mailbox's tag for {@link NettyMesh#sendUnhurried}. */
    static final int UNHURRIED = 1 << 30;

    private static final int NUMBER_BITS = 24;

    private Tags() {}

    static boolean isOfKind(int tag, Mailbox.Kind kind) {
        return tag >> NUMBER_BITS == kind.ordinal();
    }

    /**
     * Returns the mailbox on whose connection a message travels. A lane's go by the hub, which passes them on: a batch's
     * votes then share a packet with its feed, without which the lane could not show the commits anyway.
     */
    static int routeOf(int tag) {
        return isOfKind(tag, Mailbox.Kind.LANE) ? of(Mailbox.Kind.HUB, 0) : tag;
    }

    static int of(Mailbox.Kind kind, int number) {
        invariant(number >>> NUMBER_BITS == 0, "mailbox number %s is beyond %s bits", number, NUMBER_BITS);
        return kind.ordinal() << NUMBER_BITS | number;
    }

    static int numberOf(int tag) {
        return tag & ((1 << NUMBER_BITS) - 1);
    }

    static Mailbox.Kind kindOf(int tag) {
        Mailbox.Kind[] kinds = Mailbox.Kind.values();
        ByteReader.require(tag >>> NUMBER_BITS < kinds.length, "a mailbox is of an unknown kind");
        return kinds[tag >>> NUMBER_BITS];
    }
}
