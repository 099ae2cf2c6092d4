package dev.hawser.server.store.ledger;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Speeds the search through some neighbouring blocks of an origin whose births come in no order. Every block then spans the birth that
 * is sought, and a client can choose births that no {@link BirthFilter} rules out. So once the blocks have been decoded in vain for as
 * long as it takes to sort their births, they are sorted. Replicas need not agree on this, and no checkpoint has it.
 */
final class Shelf {
    static final int BLOCKS = 16;
    private static final int VAIN_DECODINGS_WORTH_SORTING = 4 * BLOCKS;

    private int vainDecodings;
    private long @Nullable [] births;

    long heldBytes() {
        return births == null ? 0 : (long) Long.BYTES * births.length;
    }

    boolean rulesOut(long birth) {
        return births != null && Arrays.binarySearch(births, birth) < 0;
    }

    void onDecodedInVain(List<Block> blocks) {
        if (births == null && ++vainDecodings >= VAIN_DECODINGS_WORTH_SORTING) {
            LongStream.Builder all = LongStream.builder();
            blocks.forEach(block -> block.forEachBirth(all));
            births = all.build().sorted().toArray();
        }
    }
}
