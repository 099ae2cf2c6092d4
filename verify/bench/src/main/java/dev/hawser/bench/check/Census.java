package dev.hawser.bench.check;

import dev.hawser.bench.workload.Slot;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.LongStream;

/** Checks, over some shares of one view, that each container is in one slot and that its record names that slot. */
public final class Census {
    private final LongStream.Builder bySlots = LongStream.builder();
    private final LongStream.Builder byRecords = LongStream.builder();
    private int shares;

    public void add(Contents contents) {
        shares++;
        contents.slots().forEach((number, slot) -> {
            if (!slot.isEmpty()) {
                bySlots.add(standing(slot.container(), Slot.place(contents.share(), number)));
            }
        });
        contents.containers().forEach((number, container) -> byRecords.add(standing(number, container.place())));
    }

    /** Returns the first thing that is wrong. Only a census of all shares can tell that a container has vanished. */
    public Optional<String> fault(int allShares, int allContainers) {
        long[] slots = bySlots.build().sorted().toArray();
        long[] records = byRecords.build().sorted().toArray();
        for (int i = 1; i < slots.length; i++) {
            if (containerOf(slots[i]) == containerOf(slots[i - 1])) {
                return Optional.of("container " + containerOf(slots[i]) + " is in two slots");
            }
        }
        int at = Arrays.mismatch(slots, records);
        if (at >= 0) {
            long standing = Math.min(
                    at < slots.length ? slots[at] : Long.MAX_VALUE, at < records.length ? records[at] : Long.MAX_VALUE);
            return Optional.of("the slots and the record of container " + containerOf(standing) + " disagree");
        }
        if (shares == allShares && slots.length != allContainers) {
            return Optional.of("the slots hold " + slots.length + " containers, not " + allContainers);
        }
        return Optional.empty();
    }

    private static long standing(int container, int place) {
        return (long) container << Integer.SIZE | Integer.toUnsignedLong(place);
    }

    private static long containerOf(long standing) {
        return standing >> Integer.SIZE;
    }
}
