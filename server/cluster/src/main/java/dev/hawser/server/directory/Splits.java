package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.server.shares.IdRanges;
import java.util.List;
import java.util.stream.Stream;

/**
 * The splits that groups have begun by themselves. A split gives some of a group's shares to an empty group, by ordinary moves.
 *
 * @param heldUntil the cluster time before which none may begin, as an operator has merged the groups
 * @param waiting the shares of the latest split whose moves have yet to begin
 * @param latest the last few since a merge, the newest first
 */
public record Splits(long heldUntil, IdRanges waiting, List<Split> latest) {
    static final Splits NONE = heldUntil(0);

    private static final int REMEMBERED = 10;

    /**
     * One split.
     *
     * @param reason is for operators
     */
    public record Split(int from, int to, int shares, String reason) {
        private void write(ByteWriter out) {
            out.writeVarint(from).writeVarint(to).writeVarint(shares).writeString(reason);
        }
    }

    static Splits heldUntil(long time) {
        return new Splits(time, IdRanges.NONE, List.of());
    }

    public boolean isUnderWay() {
        return waiting.size() > 0;
    }

    Splits beginning(Split split, IdRanges shares) {
        return new Splits(
                heldUntil,
                shares,
                Stream.concat(Stream.of(split), latest.stream())
                        .limit(REMEMBERED)
                        .toList());
    }

    Splits waitingFor(IdRanges shares) {
        return new Splits(heldUntil, shares, latest);
    }

    Splits withoutHold() {
        return new Splits(0, waiting, latest);
    }

    void write(ByteWriter out) {
        waiting.write(out.writeVarint(heldUntil));
        out.writeList(latest, Split::write);
    }

    static Splits read(ByteReader in) {
        return new Splits(
                in.readVarint(),
                IdRanges.read(in),
                in.readList(each -> new Split(each.readInt(), each.readInt(), each.readInt(), each.readString())));
    }
}
