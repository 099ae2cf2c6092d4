package dev.hawser.client.raw;

import dev.hawser.MappingException;
import dev.hawser.UpdateResult;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.compute.Returned;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.Json;
import dev.hawser.kernel.values.Values;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An {@link UpdateResult}, which the verdict of its attempt fills in. Two are equal if they have the same values. */
public final class ReturnedFields implements UpdateResult {
    /** The result of an update that returns nothing. */
    public static final UpdateResult NONE = new ReturnedFields(Fields.NONE);

    @SuppressWarnings("VolatileArrayField") // The array is never changed.
    private volatile byte @Nullable [] fields;

    ReturnedFields(byte @Nullable [] fields) {
        this.fields = fields;
    }

    public static List<UpdateResult> allIn(Returned returned) {
        return returned.fieldsByOrdinal().values().stream()
                .<UpdateResult>map(ReturnedFields::new)
                .toList();
    }

    /** Gives the results of a run their values, now that it has committed. */
    public static void fill(List<ReturnedFields> results, Returned returned) {
        if (!returned.isEmpty()) {
            Map<Integer, byte[]> byOrdinal = returned.fieldsByOrdinal();
            for (int i = 0; i < results.size(); i++) {
                results.get(i).fields = byOrdinal.get(i);
            }
        }
    }

    /** Returns the fields as an object. They must be known. */
    public byte[] encoded() {
        return Objects.requireNonNull(fields);
    }

    @Override
    public boolean has(String field) {
        return find(field) != null;
    }

    @Override
    public long getLong(String field) {
        return get(field, Values::toLong);
    }

    @Override
    public double getDouble(String field) {
        return get(field, Values::toDouble);
    }

    @Override
    public BigDecimal getDecimal(String field) {
        return get(field, Values::toDecimal);
    }

    @Override
    public Instant getInstant(String field) {
        return get(field, Values::toInstant);
    }

    @Override
    public Duration getDuration(String field) {
        return get(field, Values::toDuration);
    }

    private <T> T get(String field, Function<Slice, T> decoder) {
        Slice value = find(field);
        if (value == null) {
            throw new MappingException("The update returned " + this + ". Either " + field
                    + " is null, or Update.returning did not name it.");
        }
        try {
            return decoder.apply(value);
        } catch (MalformedException e) {
            throw new MappingException("The returned " + field + " has another type: " + e.getMessage() + ".", e);
        }
    }

    private @Nullable Slice find(String field) {
        byte[] known = fields;
        if (known == null) {
            throw new IllegalStateException(
                    "An update has a result only once its run of the body has committed. Return it from the "
                            + "body, and read it afterwards. After an unknown outcome, resolve gives the results.");
        }
        return Fields.find(known, field);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ReturnedFields that && Arrays.equals(fields, that.fields);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(fields);
    }

    @Override
    public String toString() {
        byte[] known = fields;
        return known == null ? "(not committed)" : Json.ofObject(known);
    }
}
