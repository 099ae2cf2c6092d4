package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.history.ConsumerEntry;

/**
 * A change to a consumer, as a gateway asks for it and group 1 logs it. It is safe to repeat.
 *
 * @param entry has the owner that asks, and whichever other fields the kind of change needs
 * @param byAdmin whether it may concern another identity's consumer
 */
public record ConsumerChange(Kind kind, ConsumerEntry entry, boolean byAdmin) {
    /** What happens to the consumer. */
    public enum Kind {
        CREATE,
        KEEP_POSITION,
        REMOVE,
        /** Keeps the position only in place of a tentative one, so that all who open a new consumer get the same start. */
        SETTLE_START,
        /** Creates it with the entry's serial number, and not with the index in the log. It is written from version 11. */
        CREATE_NUMBERED,
        /** Removes it, and remembers when its name was given up. It is written from version 12. */
        REMOVE_AND_REMEMBER
    }

    public void write(ByteWriter out) {
        entry.write(out.writeEnum(kind));
        out.writeBoolean(byAdmin);
    }

    public static ConsumerChange read(ByteReader in) {
        return new ConsumerChange(in.readEnum(Kind.values()), ConsumerEntry.read(in), in.readBoolean());
    }
}
