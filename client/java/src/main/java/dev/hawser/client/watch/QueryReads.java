package dev.hawser.client.watch;

import dev.hawser.client.raw.ShareCopy;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.client.view.View;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the result of one run of a live query rests on.
 *
 * @param listing the shares that it was told of, or null if it did not ask
 * @param readElsewhere whether it has read on other threads, as a parallel stream does. Those reads are not noted, so it rests on everything
 */
record QueryReads(
        Map<String, Standing> standings,
        Map<String, ShareWriter> byShare,
        @Nullable List<List<String>> listing,
        boolean readElsewhere) {

    /** A read tells all three apart, the last two by what it throws. */
    enum Standing {
        HELD,
        UNAVAILABLE,
        NOT_OPEN;

        static Standing of(String share, View view) {
            if (view.holds(share)) {
                return HELD;
            }
            return view.unavailableShares().contains(share) ? UNAVAILABLE : NOT_OPEN;
        }
    }

    static List<List<String>> listingOf(View view) {
        return List.of(view.shares(), view.unavailableShares());
    }

    /** Tells whether a view answers some read in another way than an earlier one, which answers all as the run's own did. */
    boolean differ(View before, View after) {
        if (readElsewhere) {
            return !listingOf(before).equals(listingOf(after))
                    || after.shares().stream()
                            .anyMatch(share -> !after.reader(share).equals(before.find(share)));
        }
        return (listing != null && !listing.equals(listingOf(after)))
                || standings.entrySet().stream()
                        .anyMatch(noted -> Standing.of(noted.getKey(), after) != noted.getValue())
                || byShare.entrySet().stream()
                        .anyMatch(read ->
                                differ(read.getValue(), before.find(read.getKey()), after.reader(read.getKey())));
    }

    private static boolean differ(ShareWriter reads, @Nullable ShareCopy before, ShareCopy after) {
        if (before == null || after.generation() != reads.base().generation()) {
            return true;
        }
        ShareWriter earlier = reads.readsOn(before);
        return earlier.firstChangedRead(after) != null
                || earlier.hasOtherDoubtsIn(after)
                || earlier.hasOtherRangesIn(after);
    }
}
