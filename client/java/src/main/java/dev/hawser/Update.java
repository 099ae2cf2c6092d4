package dev.hawser;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Changes to some fields of a record, and the guards under which they apply. The leader makes them on the object as it is at the commit, so
 * updates of one object do not conflict. Immutable.
 *
 * <pre>{@code
 * containers.update(tx, number, Update.set("status", LOADED).onlyIf("status", ON_CRANE));
 * cranes.update(tx, "QC1", Update.max("nextFree", wanted).andAdd("nextFree", minutes).returning("nextFree"));
 * }</pre>
 *
 * <p>All guards see the object before the update. Then the steps are taken in order, each on the result of the last.
 */
public final class Update {
    private static final Update NOTHING = new Update(List.of(), Collections.emptyMap(), List.of(), List.of());

    private final List<Step> steps;
    private final Map<String, List<@Nullable Object>> guards;
    private final List<Expression.Comparison> comparisons;
    private final List<String> returnedFields;

    /** Gives a field a value, which may be an {@link Expression}. */
    public record Step(String field, @Nullable Object value) {}

    private Update(
            List<Step> steps,
            Map<String, List<@Nullable Object>> guards,
            List<Expression.Comparison> comparisons,
            List<String> returnedFields) {
        this.steps = steps;
        this.guards = guards;
        this.comparisons = comparisons;
        this.returnedFields = returnedFields;
    }

    /** Sets the record component of that name to a value, or to the result of an {@link Expression}. */
    public static Update set(String field, @Nullable Object value) {
        return NOTHING.andSet(field, value);
    }

    /** Adds an operand, as {@link Expression} defines it, to a field. */
    public static Update add(String field, Object amount) {
        return NOTHING.andAdd(field, amount);
    }

    /** Raises a field to the operand, if it is lower or null. */
    public static Update max(String field, Object operand) {
        return NOTHING.andMax(field, operand);
    }

    /** Lowers a field to the operand, if it is higher or null. */
    public static Update min(String field, Object operand) {
        return NOTHING.andMin(field, operand);
    }

    /** Goes on with {@link #set}. */
    public Update andSet(String field, @Nullable Object value) {
        return new Update(with(steps, List.of(new Step(field, value))), guards, comparisons, returnedFields);
    }

    /** Goes on with {@link #add}. */
    public Update andAdd(String field, Object amount) {
        return andSet(field, Expression.field(field).plus(amount));
    }

    /** Goes on with {@link #max}. */
    public Update andMax(String field, Object operand) {
        return andSet(field, Expression.field(field).max(operand));
    }

    /** Goes on with {@link #min}. */
    public Update andMin(String field, Object operand) {
        return andSet(field, Expression.field(field).min(operand));
    }

    /**
     * Requires a field to be read as this value just before the update, in whatever form it is stored. Records and collections are
     * compared by their contents, and other values by {@code equals} or as they are stored. A field that an older version of the record never wrote equals
     * the default that it is read as, and also null unless it is {@link Added}. If a field has several guards, all must hold.
     */
    public Update onlyIf(String field, @Nullable Object expected) {
        if (expected instanceof Expression other) {
            return onlyIf(Expression.field(field).equalTo(other));
        }
        Map<String, List<@Nullable Object>> more = new LinkedHashMap<>(guards);
        more.merge(field, Collections.singletonList(expected), Update::with);
        return new Update(steps, Collections.unmodifiableMap(more), comparisons, returnedFields);
    }

    /** Requires a comparison, such as {@code field("jobs").lessThan(500)}, to hold just before the update. */
    public Update onlyIf(Expression.Comparison comparison) {
        return new Update(steps, guards, with(comparisons, List.of(comparison)), returnedFields);
    }

    /** Has the update's {@link UpdateResult} give these numbers, instants or durations as they are just after it. */
    public Update returning(String... fields) {
        return new Update(steps, guards, comparisons, with(returnedFields, List.of(fields)));
    }

    public List<Step> steps() {
        return steps;
    }

    /** Returns the new values that are not computed, by field. */
    public Map<String, @Nullable Object> values() {
        Map<String, @Nullable Object> values = new LinkedHashMap<>();
        steps.forEach(step -> values.put(step.field, step.value));
        values.values().removeIf(Expression.class::isInstance);
        return Collections.unmodifiableMap(values);
    }

    /** Returns the expected values, by field. */
    public Map<String, List<@Nullable Object>> guards() {
        return guards;
    }

    public List<Expression.Comparison> comparisons() {
        return comparisons;
    }

    public List<String> returnedFields() {
        return returnedFields;
    }

    private static <T extends @Nullable Object> List<T> with(List<T> first, List<T> second) {
        List<T> both = new ArrayList<>(first);
        both.addAll(second);
        return Collections.unmodifiableList(both);
    }
}
