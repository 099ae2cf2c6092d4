package dev.hawser.server.store.claims;

import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import dev.hawser.server.store.claims.ClaimTable.Held;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The ranges that one holder claims in one share and mode. They are in order and apart, so that a holder of thousands
 * costs those who look for conflicts little more than a holder of one.
 */
record HeldRanges<H>(H holder, List<Held<H>> ranges) implements ClaimTable.Holding<H> {
    static <H> List<HeldRanges<H>> of(List<Claim> claims, H holder) {
        List<HeldRanges<H>> all = new ArrayList<>(1);
        HeldRanges<H> last = null;
        for (Claim claim : Claim.joinedRanges(claims)) {
            if (last == null
                    || last.first().share() != claim.share()
                    || last.first().mode() != claim.mode()) {
                last = new HeldRanges<>(holder, new ArrayList<>(1));
                all.add(last);
            }
            last.ranges.add(new Held<>(claim, holder));
        }
        return all;
    }

    @Override
    public int claimCount() {
        return ranges.size();
    }

    Claim first() {
        return ranges.get(0).claim();
    }

    /** Returns the first range that overlaps the span and passes the test, or null. */
    @Nullable
    Held<H> find(Span span, ClaimTable.Allowance allowance, Predicate<Held<H>> test) {
        for (int i = countEndedBy(span.from());
                i < ranges.size() && rangeAt(i).overlaps(span) && allowance.take(1);
                i++) {
            if (test.test(ranges.get(i))) {
                return ranges.get(i);
            }
        }
        return null;
    }

    private int countEndedBy(Key key) {
        int low = 0;
        int high = ranges.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (rangeAt(middle).to().compareTo(key) <= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private KeyRange rangeAt(int index) {
        return (KeyRange) ranges.get(index).claim().span();
    }
}
