package dev.hawser.kernel.commit;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Effects;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.ListOrder;
import dev.hawser.kernel.objects.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Some keys that a transaction uses, and how. The marks of prepared attempts, and turns, are made of claims. */
public record Claim(int share, Span span, Mode mode) {
    /** How keys are used. */
    public enum Mode {
        READ,
        /** A counter's adds and bounds, or a queue's appends, which may be applied in any order. */
        COMMUTE,
        WRITE;

        public boolean conflictsWith(Mode other) {
            return this != other || this == WRITE;
        }
    }

    private static final Mode[] MODES = Mode.values();
    private static final int FEW = 32;
    private static final Comparator<Claim> ORDER =
            Comparator.comparingInt(Claim::share).thenComparing(Claim::mode).thenComparing(claim -> claim.span.from());

    /** Returns all that the attempt uses. */
    public static List<Claim> of(Attempt attempt) {
        List<Claim> claims = new ArrayList<>();
        for (Part part : attempt.parts()) {
            for (Span read : part.reads()) {
                claims.add(new Claim(part.share(), read, Mode.READ));
            }
            for (Guard guard : part.guards()) {
                claims.add(new Claim(
                        part.share(), guard.key(), guard instanceof Guard.Between ? Mode.COMMUTE : Mode.READ));
            }
            for (Write write : part.writes()) {
                Claim claim = of(part.share(), write, attempt.snapshot());
                // Many appends to one queue, or moves in one list, make the same claim.
                if (claims.isEmpty() || !claim.equals(claims.get(claims.size() - 1))) {
                    claims.add(claim);
                }
            }
        }
        return withoutOverlaps(claims);
    }

    /**
     * Returns claims on the same keys, in which no great number of ranges overlap. Whoever looks up each claim in a table
     * then meets each entry of the table only a few times.
     */
    public static List<Claim> withoutOverlaps(List<Claim> claims) {
        if (claims.size() <= FEW) {
            return claims;
        }
        List<Claim> result = new ArrayList<>(claims);
        result.removeIf(claim -> claim.span instanceof KeyRange);
        result.addAll(joinedRanges(claims));
        return result;
    }

    /** Returns the claims on ranges, ordered by share, mode and key, with those of a share and mode that overlap joined. */
    public static List<Claim> joinedRanges(List<Claim> claims) {
        List<Claim> ranges = new ArrayList<>(claims);
        ranges.removeIf(claim -> !(claim.span instanceof KeyRange));
        ranges.sort(ORDER);
        List<Claim> joined = new ArrayList<>(ranges.size());
        for (Claim next : ranges) {
            Claim last = joined.isEmpty() ? null : joined.get(joined.size() - 1);
            if (last == null || last.share != next.share || last.mode != next.mode || !last.span.overlaps(next.span)) {
                joined.add(next);
            } else if (next.span instanceof KeyRange range && range.to().compareTo(((KeyRange) last.span).to()) > 0) {
                joined.set(
                        joined.size() - 1,
                        new Claim(last.share, new KeyRange(last.span.from(), range.to()), last.mode));
            }
        }
        return joined;
    }

    public static Claim of(int share, Write write, long snapshot) {
        if (write instanceof Write.Append) {
            // An append's key is made of its commit's time, so the queue is the same whichever is applied first.
            return new Claim(share, Effects.appendsAfter(write.key(), snapshot), Mode.COMMUTE);
        }
        if (write instanceof Write.Place || write instanceof Write.Unplace) {
            return new Claim(share, new ListOrder(write.key()).keys(), Mode.WRITE);
        }
        return new Claim(share, write.key(), write instanceof Change.Add ? Mode.COMMUTE : Mode.WRITE);
    }

    public void write(ByteWriter out) {
        Span.write(span, out.writeVarint(share));
        out.writeEnum(mode);
    }

    public static Claim read(ByteReader in) {
        return new Claim(in.readInt(), Span.read(in), in.readEnum(MODES));
    }
}
