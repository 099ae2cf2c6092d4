package dev.hawser;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Changes to some fields of a record, and the guards under which they apply. Immutable.
 *
 * <pre>{@code
 * containers.update(tx, number, Update.set("status", LOADED).onlyIf("status", ON_CRANE));
 * }</pre>
 */
public final class Update {
    private final Map<String, @Nullable Object> values;
    private final Map<String, @Nullable Object> guards;

    private Update(Map<String, @Nullable Object> values, Map<String, @Nullable Object> guards) {
        this.values = values;
        this.guards = guards;
    }

    /** Sets the record component of that name. */
    public static Update set(String field, @Nullable Object value) {
        return new Update(Collections.singletonMap(field, value), Collections.emptyMap());
    }

    /** Sets another field too. */
    public Update andSet(String field, @Nullable Object value) {
        return new Update(with(values, field, value), guards);
    }

    /**
     * Requires a field to be read as this value just before the update, in whatever form it is stored. Records and collections are
     * compared by their contents, and other values by {@code equals}. A field that an older version of the record never wrote equals
     * null, and also the default that it is read as.
     */
    public Update onlyIf(String field, @Nullable Object expected) {
        return new Update(values, with(guards, field, expected));
    }

    /** Returns the new values, by field. */
    public Map<String, @Nullable Object> values() {
        return values;
    }

    /** Returns the expected values, by field. */
    public Map<String, @Nullable Object> guards() {
        return guards;
    }

    private static Map<String, @Nullable Object> with(
            Map<String, @Nullable Object> fields, String field, @Nullable Object value) {
        Map<String, @Nullable Object> copy = new LinkedHashMap<>(fields);
        copy.put(field, value);
        return Collections.unmodifiableMap(copy);
    }
}
