package dev.hawser.client.mapping;

import dev.hawser.Expression;
import dev.hawser.MappingException;
import dev.hawser.Update;
import dev.hawser.kernel.compute.FieldType;
import dev.hawser.kernel.compute.Op;
import dev.hawser.kernel.compute.Operands;
import dev.hawser.kernel.compute.Program;
import dev.hawser.kernel.compute.Program.Instruction;
import dev.hawser.kernel.compute.Program.WhenAbsent;
import dev.hawser.kernel.values.Values;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Turns the computed part of an {@link Update} into a {@link Program}, with the types that its record declares. */
final class UpdateCompiler {
    private static final Map<Type, FieldType> TYPES = Map.ofEntries(
            Map.entry(byte.class, FieldType.BYTE),
            Map.entry(Byte.class, FieldType.BYTE),
            Map.entry(short.class, FieldType.SHORT),
            Map.entry(Short.class, FieldType.SHORT),
            Map.entry(int.class, FieldType.INT),
            Map.entry(Integer.class, FieldType.INT),
            Map.entry(long.class, FieldType.LONG),
            Map.entry(Long.class, FieldType.LONG),
            Map.entry(double.class, FieldType.DOUBLE),
            Map.entry(Double.class, FieldType.DOUBLE),
            Map.entry(BigDecimal.class, FieldType.DECIMAL),
            Map.entry(Instant.class, FieldType.INSTANT),
            Map.entry(Duration.class, FieldType.DURATION));

    /** The fields whose stored values the program uses. */
    final List<Component> inputs = new ArrayList<>();

    final List<Component> returned = new ArrayList<>();

    private final RecordCodec record;

    /** Until the program is made, its instructions refer to fields by their places here. */
    private final List<String> names = new ArrayList<>();

    private final List<Instruction> code = new ArrayList<>();

    /** Values that have been set. They go into the update's patch, and into its program only if that loads them. */
    private final Map<String, @Nullable Object> unloaded = new HashMap<>();

    UpdateCompiler(RecordCodec record, Update update) {
        this.record = record;
        for (Expression.Comparison comparison : update.comparisons()) {
            var test = (Term.Test) comparison;
            emit(test.op(), test.left(), test.right());
        }
        for (Update.Step step : update.steps()) {
            if (step.value() instanceof Expression expression) {
                store(step.field(), expression);
            } else {
                unloaded.put(step.field(), step.value());
            }
        }
        for (String field : update.returnedFields()) {
            load(field);
            emit(Op.RETURN, field);
            returned.add(record.component(field));
        }
    }

    boolean isEmpty() {
        return code.isEmpty();
    }

    Program program(int ordinal, boolean canLeaveOut) {
        NavigableMap<byte[], Program.Field> fields = new TreeMap<>(Arrays::compareUnsigned);
        for (String name : names) {
            Program.Field field = declare(record.component(name), canLeaveOut);
            fields.put(field.name(), field);
        }
        for (Instruction it : code) {
            if (it.op() == Op.RETURN) {
                fields.computeIfAbsent(nameIn(it), name -> new Program.Field(name, FieldType.ANY, WhenAbsent.NULL));
            }
        }
        if (fields.size() > Program.MAX_FIELDS) {
            throw new IllegalArgumentException(
                    "An update may compute with " + Program.MAX_FIELDS + " fields. Split it into several.");
        }
        List<Instruction> placed = new ArrayList<>(code);
        placed.replaceAll(it -> it.op().namesField()
                ? new Instruction(it.op(), fields.headMap(nameIn(it)).size(), null)
                : it);
        return new Program(ordinal, List.copyOf(fields.values()), placed);
    }

    /** A value is returned under the name by which it was asked for, since whoever resolves the transaction does not know the record. */
    private byte[] nameIn(Instruction instruction) {
        String name = names.get(instruction.field());
        return instruction.op() == Op.RETURN
                ? Values.utf8(name)
                : record.component(name).storedName();
    }

    private Program.Field declare(Component component, boolean canLeaveOut) {
        Type declared = component.property().type();
        FieldType type = TYPES.get(
                declared instanceof ParameterizedType generic
                                && generic.getRawType().equals(Optional.class)
                        ? generic.getActualTypeArguments()[0]
                        : declared);
        if (type == null) {
            throw new MappingException(
                    "An update cannot compute with " + record.type().getSimpleName() + "." + component.name()
                            + ", or return it, as it is a " + declared.getTypeName()
                            + ". That takes an integer, a double, a BigDecimal, an Instant or a Duration.");
        }
        WhenAbsent zero = canLeaveOut && component.property().isAdded() ? WhenAbsent.LEFT_OUT_ZERO : WhenAbsent.ZERO;
        WhenAbsent plain = component.codec().whenMissing() instanceof Number ? zero : WhenAbsent.NULL;
        return new Program.Field(
                component.storedName(),
                type,
                component.property().hasDefault() || component.property().isRequired() ? WhenAbsent.UNKNOWN : plain);
    }

    private void store(String field, @Nullable Object operand) {
        push(operand);
        unloaded.remove(field);
        emit(Op.STORE, field);
    }

    private void load(String field) {
        if (unloaded.containsKey(field)) {
            Object value = unloaded.get(field);
            store(field, value instanceof Optional<?> optional ? optional.orElse(null) : value);
        } else if (!names.contains(field)) {
            inputs.add(record.component(field));
        }
        emit(Op.LOAD, field);
    }

    private void push(@Nullable Object operand) {
        if (operand instanceof Term.Field field) {
            load(field.name());
        } else if (operand instanceof Term.Operation operation) {
            emit(operation.op(), operation.left(), operation.right());
        } else {
            emit(new Instruction(Op.CONSTANT, -1, constant(operand)));
        }
    }

    private static Object constant(@Nullable Object given) {
        if (given instanceof Integer || given instanceof Short || given instanceof Byte) {
            return ((Number) given).longValue();
        } else if (given == null || !Operands.isOperand(given)) {
            throw new MappingException(
                    "An update cannot compute with "
                            + (given == null
                                    ? "null"
                                    : "the " + given.getClass().getSimpleName() + " " + given)
                            + ". Give it an integer, a finite double, a BigDecimal of up to 64 digits, an Instant, a Duration or an Expression.");
        }
        return given;
    }

    private void emit(Op op, Object left, Object right) {
        push(left);
        push(right);
        emit(new Instruction(op, -1, null));
    }

    private void emit(Op op, String field) {
        if (!names.contains(field)) {
            names.add(field);
        }
        emit(new Instruction(op, names.indexOf(field), null));
    }

    private void emit(Instruction instruction) {
        if (code.size() == Program.MAX_INSTRUCTIONS) {
            throw new IllegalArgumentException("An update may have " + Program.MAX_INSTRUCTIONS
                    + " operands and operations. Split it into several.");
        }
        code.add(instruction);
    }
}
