package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import dev.hawser.client.values.Values;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Notices an edit that may move an enum constant which this version does not know. All such constants are read as one stand-in, so
 * the constant would not arrive.
 */
final class MovedConstants {
    /** The name is empty for the stand-in. */
    private record Constant(Class<?> type, String name) {}

    private final Map<Constant, Integer> gains = new LinkedHashMap<>();

    /** What has been stored where the application wrote a stand-in, or may have. */
    private final Set<Constant> arrivals = new LinkedHashSet<>();

    private MovedConstants() {}

    /**
     * Refuses an edit that drops an unknown constant, and either adds its enum's stand-in or gives that to a field with another.
     *
     * @param written the fields that the edit names
     */
    static void requireNone(RecordCodec record, Slice before, Slice written, Slice after) {
        var moved = new MovedConstants();
        try {
            if (record.hidesIn(before)) {
                record.forEachConstantIn(before, (codec, value) -> moved.count(codec, value, -1));
                record.forEachConstantIn(after, (codec, value) -> moved.count(codec, value, 1));
                record.forEachConstantField(written, moved::noteKept);
            }
        } catch (MalformedException damaged) {
            // Writing over a value that cannot be read is the only way to repair it.
            return;
        }
        moved.judge();
    }

    private void count(EnumCodec codec, Slice value, int gain) {
        if (!codec.knows(value) || codec.isStandIn(value)) {
            gains.merge(
                    new Constant(codec.type(), codec.knows(value) ? "" : Values.toString(value)), gain, Integer::sum);
        }
    }

    private void noteKept(EnumCodec codec, Slice value) {
        if (!codec.knows(value)) {
            arrivals.add(new Constant(codec.type(), Values.toString(value)));
        }
    }

    private void judge() {
        gains.forEach((constant, gain) -> {
            if (gain > 0 && constant.name.isEmpty()) {
                arrivals.add(constant);
            }
        });
        gains.forEach((dropped, gain) -> {
            if (gain < 0
                    && !dropped.name.isEmpty()
                    && arrivals.stream().anyMatch(other -> other.type.equals(dropped.type) && !other.equals(dropped))) {
                throw new MappingException("This edit drops a constant of " + dropped.type.getSimpleName()
                        + " that this version does not know, and writes what that is read as in another place. If it moves the "
                        + "constant, that would be lost. If not, drop it with an update of that field alone.");
            }
        });
    }
}
