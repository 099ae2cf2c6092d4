package dev.hawser.kernel.compute;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.compute.Program.Field;
import dev.hawser.kernel.compute.Program.Instruction;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.Tag;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** One run of a {@link Program}. */
final class Evaluation {
    private final List<Field> fields;
    private final List<Instruction> code;

    /** Whether it runs on zeros and passes all comparisons, so that only a wrong type can stop it. */
    private final boolean checksTypes;

    // Each of these has an element for each of the program's fields.
    private final @Nullable Slice[] stored;
    private final @Nullable Object[] written;
    private final @Nullable Object[] returned;

    private Evaluation(Program program, boolean checksTypes) {
        this.checksTypes = checksTypes;
        fields = program.fields();
        code = program.code();
        stored = new Slice[fields.size()];
        written = new Object[fields.size()];
        returned = new Object[fields.size()];
    }

    static Evaluation ofTypes(Program program) {
        return new Evaluation(program, true);
    }

    static Evaluation on(Program program, byte @Nullable [] object) {
        var evaluation = new Evaluation(program, false);
        if (object == null || !evaluation.findFieldsIn(object)) {
            throw new ComputeException(ComputeException.Kind.FALSE_GUARD, "there is no record");
        }
        return evaluation;
    }

    /** Passes over the object once, and tells whether it is a record. A plain value is the only field, and has the empty name. */
    private boolean findFieldsIn(byte[] object) {
        var in = new ByteReader(object);
        int next = 0;
        while (in.hasMore() && (next < stored.length || in.position() == 0)) {
            int nameStart = in.skipBytes();
            int nameEnd = in.position();
            int valueStart = in.skipBytes();
            if (nameStart == nameEnd && !in.hasMore()) {
                return false;
            }
            for (; next < stored.length; next++) {
                byte[] name = fields.get(next).name();
                int order = Arrays.compareUnsigned(name, 0, name.length, object, nameStart, nameEnd);
                if (order > 0) {
                    break;
                } else if (order == 0) {
                    stored[next] = new Slice(object, valueStart, in.position() - valueStart);
                }
            }
        }
        return true;
    }

    Program.Result run() {
        @Nullable Object[] stack = new Object[code.size()];
        int depth = 0;
        for (Instruction instruction : code) {
            Op op = instruction.op();
            int field = instruction.field();
            depth -= op.pops;
            switch (op) {
                case CONSTANT -> {
                    Object constant = instruction.constant();
                    stack[depth] = checksTypes && constant != null ? FieldType.zeroLike(constant) : constant;
                }
                case LOAD -> stack[depth] = written[field] != null ? written[field] : load(field);
                case STORE -> written[field] = fit(fields.get(field), stack[depth]);
                case RETURN -> returned[field] = stack[depth];
                case PLUS, MINUS, TIMES, MAX, MIN, OR_ELSE ->
                    stack[depth] = Arithmetic.apply(op, stack[depth], stack[depth + 1]);
                case LESS, AT_MOST, EQUAL, UNEQUAL -> {
                    if (!Arithmetic.holds(op, stack[depth], stack[depth + 1]) && !checksTypes) {
                        throw new ComputeException(ComputeException.Kind.FALSE_GUARD, "a comparison is false");
                    }
                }
            }
            depth += op.pushes;
        }
        return new Program.Result(encode(written, true), encode(returned, false));
    }

    private @Nullable Object load(int index) {
        Field field = fields.get(index);
        Slice value = stored[index];
        if (checksTypes) {
            return field.type().zero();
        } else if (value == null || Tag.NULL.marks(value)) {
            return switch (field.whenAbsent()) {
                case NULL -> null;
                case ZERO, LEFT_OUT_ZERO -> field.type().zero();
                case UNKNOWN -> throw ComputeException.wrongType(describe(field) + " is not stored, and has a default");
            };
        }
        try {
            return fit(field, Operands.decode(value));
        } catch (MalformedException e) {
            throw ComputeException.wrongType(
                    "the value of " + describe(field) + " cannot be used, as " + e.getMessage());
        }
    }

    private static Object fit(Field field, @Nullable Object operand) {
        Object value = operand == null ? null : field.type().widen(operand);
        if (value == null) {
            throw ComputeException.wrongType(describe(field) + " cannot take "
                    + (operand == null ? "a computed null" : "a value of type " + Arithmetic.kindOf(operand)));
        } else if (!field.type().holds(value)) {
            throw ComputeException.overflow(value + " overflows " + describe(field));
        }
        return value;
    }

    private byte[] encode(@Nullable Object[] values, boolean isPatch) {
        var out = new ByteWriter(32);
        for (int i = 0; i < values.length && !checksTypes; i++) {
            Object value = values[i];
            if (value != null) {
                Field field = fields.get(i);
                boolean isLeftOut = isPatch
                        && field.whenAbsent() == Program.WhenAbsent.LEFT_OUT_ZERO
                        && value.equals(field.type().zero());
                out.writeBytes(field.name()).writeBytes(isLeftOut ? Fields.NONE : Operands.encode(value));
            }
        }
        return out.toArray();
    }

    private static String describe(Field field) {
        return "the " + field.type().name().toLowerCase(Locale.ROOT) + " field '"
                + new String(field.name(), StandardCharsets.UTF_8) + "'";
    }
}
