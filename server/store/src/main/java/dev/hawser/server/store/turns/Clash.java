package dev.hawser.server.store.turns;

import dev.hawser.kernel.commit.Claim;
import java.util.function.BiPredicate;

/** Which of another's claims matter to one's own on the same key. Sets of modes are bits. */
enum Clash {
    CONFLICT(Claim.Mode::conflictsWith),
    BOTH_WRITE((own, other) -> own == Claim.Mode.WRITE && other == Claim.Mode.WRITE),
    WRITES_WHAT_IT_READS((own, other) -> own != Claim.Mode.READ && other == Claim.Mode.READ),
    READS_WHAT_IT_WRITES((own, other) -> own == Claim.Mode.READ && other != Claim.Mode.READ);

    private static final int BITS_PER_SET = 4;

    /** For each set of own modes, the set of those that clash with it. */
    private final int table;

    Clash(BiPredicate<Claim.Mode, Claim.Mode> test) {
        int all = 0;
        for (int set = 0; set < 1 << Claim.Mode.values().length; set++) {
            for (Claim.Mode own : Claim.Mode.values()) {
                for (Claim.Mode other : Claim.Mode.values()) {
                    all |= (set & bitOf(own)) != 0 && test.test(own, other) ? bitOf(other) << (BITS_PER_SET * set) : 0;
                }
            }
        }
        table = all;
    }

    /**
     * Returns how an attempt could make a turn's holder lose. Without marks, only a write of what the holder reads can. Holding off more
     * would turn writers that never conflict into losers, who would then hold off the next.
     */
    static Clash spoiling(boolean leavesMarks) {
        return leavesMarks ? CONFLICT : WRITES_WHAT_IT_READS;
    }

    static int bitOf(Claim.Mode mode) {
        return 1 << mode.ordinal();
    }

    int with(int ownModes) {
        return (table >>> (BITS_PER_SET * ownModes)) & ((1 << BITS_PER_SET) - 1);
    }

    boolean isBetween(Claim own, Claim other) {
        return (with(bitOf(own.mode())) & bitOf(other.mode())) != 0;
    }
}
