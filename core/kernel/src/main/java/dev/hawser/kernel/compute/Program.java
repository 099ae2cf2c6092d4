package dev.hawser.kernel.compute;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a leader computes on one object: straight-line code for a stack machine. It has no jumps, and its operands are small, so it costs one
 * pass over the object and a bounded time besides.
 *
 * <p>A leader has only bytes, and what a program reads in those may rest on its types and defaults. So the sender declares each field, and a
 * leader refuses any stored form whose meaning that leaves open. The sender then reads the object, and computes the update itself.
 *
 * @param ordinal its place among those updates of its transaction that return values
 * @param fields in the order of their names' bytes
 */
public record Program(int ordinal, List<Field> fields, List<Instruction> code) {
    public static final int MAX_FIELDS = 16;
    public static final int MAX_NAME_BYTES = 255;
    public static final int MAX_INSTRUCTIONS = 128;
    public static final int MAX_PER_ATTEMPT = 4_096;

    /** A program grows an object by no more than this and its own size. */
    public static final int MAX_GROWTH_BYTES = MAX_FIELDS * Operands.MAX_BYTES;

    private static final Op[] OPS = Op.values();
    private static final FieldType[] TYPES = FieldType.values();
    private static final WhenAbsent[] WHEN_ABSENT = WhenAbsent.values();

    /** What the sender reads in a field that is missing, or is stored as null. */
    public enum WhenAbsent {
        NULL,
        ZERO,
        /** It has a default, which only the sender can work out. */
        UNKNOWN,
        /** It reads zero, and a zero is stored by leaving the field out. */
        LEFT_OUT_ZERO;

        public static final int LEFT_OUT_SINCE_VERSION = 12;
    }

    @SuppressWarnings("ArrayRecordComponent")
    public record Field(byte[] name, FieldType type, WhenAbsent whenAbsent) {}

    /** An operation, with the index of the field that it names or the constant that it pushes. */
    public record Instruction(Op op, int field, @Nullable Object constant) {}

    /** What a program makes of an object. Both arrays are encoded fields. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Result(byte[] patch, byte[] returned) {}

    /** Evaluates it, or throws a {@link ComputeException}. */
    public Result run(byte @Nullable [] object) {
        return Evaluation.on(this, object).run();
    }

    /** Throws a {@link ComputeException} if its operands do not go together, whatever their values. */
    public void checkTypes() {
        Evaluation.ofTypes(this).run();
    }

    public boolean returnsValues() {
        return code.get(code.size() - 1).op == Op.RETURN;
    }

    public byte[] encode() {
        var out = new ByteWriter().writeVarint(ordinal);
        out.writeList(
                fields,
                (Field field, ByteWriter to) ->
                        to.writeBytes(field.name).writeEnum(field.type).writeEnum(field.whenAbsent));
        out.writeVarint(code.size());
        for (Instruction instruction : code) {
            out.writeEnum(instruction.op);
            if (instruction.op == Op.CONSTANT) {
                out.writeBytes(Operands.encodeConstant(instruction.constant));
            } else if (instruction.op.namesField()) {
                out.writeVarint(instruction.field);
            }
        }
        return out.toArray();
    }

    /** Decodes a program, and rejects one that breaks a limit or could not run. */
    public static Program decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        int ordinal = in.readInt();
        List<Field> fields = in.limitItems(MAX_FIELDS)
                .readList(from -> new Field(from.readBytes(), from.readEnum(TYPES), from.readEnum(WHEN_ABSENT)));
        byte[] previous = {};
        for (Field field : fields) {
            ByteReader.require(field.name.length <= MAX_NAME_BYTES, "a field's name is too long");
            ByteReader.require(Arrays.compareUnsigned(previous, field.name) < 0, "a program's fields are out of order");
            previous = field.name;
        }
        List<Instruction> code = in.limitItems(MAX_INSTRUCTIONS).readList(Program::readInstruction);
        in.expectEnd();
        int depth = 0;
        for (Instruction instruction : code) {
            ByteReader.require(depth >= instruction.op.pops, "an instruction lacks an operand");
            ByteReader.require(instruction.field < fields.size(), "an instruction names no field");
            depth += instruction.op.pushes - instruction.op.pops;
        }
        ByteReader.require(depth == 0 && !code.isEmpty(), "a program is empty, or leaves an operand unused");
        return new Program(ordinal, fields, code);
    }

    private static Instruction readInstruction(ByteReader in) {
        Op op = in.readEnum(OPS);
        return new Instruction(
                op, op.namesField() ? in.readInt() : -1, op == Op.CONSTANT ? Operands.decode(in.readSlice()) : null);
    }
}
