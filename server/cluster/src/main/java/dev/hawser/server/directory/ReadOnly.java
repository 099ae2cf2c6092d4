package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.wire.Problem;

/**
 * An operator's last word on whether the cluster refuses writes. The directory records it, and each group's leader copies it into the
 * group's log, which is where attempts are judged. So it holds whatever a gateway or a later leader has heard.
 *
 * @param orderedAt rises with each order, so that an old copy of the directory undoes nothing. It is a cluster time and no count, so it
 *     also rises after a recovery in which the directory has lost an order that a group has kept
 */
public record ReadOnly(boolean on, long orderedAt) {
    public static final ReadOnly NEVER = new ReadOnly(false, 0);

    /** Returns the later of the two. */
    public ReadOnly orLater(ReadOnly other) {
        return other.orderedAt > orderedAt ? other : this;
    }

    void refuseIfOn(String change) {
        if (on) {
            throw new Refusal(
                    Problem.Code.INVALID,
                    "the cluster is read-only, so %s. An operator ends that with 'hawser read-only off'"
                            .formatted(change));
        }
    }

    public void write(ByteWriter out) {
        out.writeBoolean(on).writeVarint(orderedAt);
    }

    public static ReadOnly read(ByteReader in) {
        return new ReadOnly(in.readBoolean(), in.readVarint());
    }
}
