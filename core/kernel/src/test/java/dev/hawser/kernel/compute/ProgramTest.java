package dev.hawser.kernel.compute;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.compute.Program.Instruction;
import dev.hawser.kernel.objects.Fields;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class ProgramTest {
    private static final List<Object> OPERANDS = List.of(
            0L,
            Long.MIN_VALUE,
            1e308,
            -0.5,
            new BigDecimal("9".repeat(64)),
            new BigDecimal("-1E-64"),
            Instant.MAX,
            Instant.MIN,
            Duration.ofSeconds(Long.MIN_VALUE),
            Duration.ofNanos(7));

    /** Any other exception would stop the leader, and then each replica that takes its place. */
    @Test
    void whateverDecodesEitherHasAWellFormedResultOrSaysWhyNot() {
        var random = new SplittableRandom(1);
        Set<String> endings = new TreeSet<>();
        for (int round = 0; round < 200_000; round++) {
            byte[] value = damage(Operands.encode(pick(OPERANDS, random)), random);
            byte[] object = Fields.of(pick(List.of("", "a", "a", "a", "b"), random), value);
            try {
                Program program = Program.decode(damage(draw(random).encode(), random));
                Program.Result result = program.run(object);
                Fields.check(result.patch(), program.fields().get(0).whenAbsent() == Program.WhenAbsent.LEFT_OUT_ZERO);
                Fields.check(result.returned(), false);
                assertThat(result.patch().length).isLessThanOrEqualTo(3 + Operands.MAX_BYTES);
                endings.add("result");
            } catch (ComputeException e) {
                endings.add(e.kind().name());
            } catch (MalformedException e) {
                assertThat(e.getStackTrace()).anyMatch(frame -> frame.toString().contains("Program.decode"));
            }
        }
        assertThat(endings).containsExactly("FALSE_GUARD", "OVERFLOW", "WRONG_TYPE", "result");
    }

    private static Program draw(SplittableRandom random) {
        Op op = Op.values()[random.nextInt(Op.PLUS.ordinal(), Op.values().length)];
        var load = new Instruction(Op.LOAD, 0, null);
        List<Instruction> code = new ArrayList<>(
                List.of(load, new Instruction(Op.CONSTANT, -1, pick(OPERANDS, random)), new Instruction(op, -1, null)));
        if (op.pushes > 0) {
            code.addAll(List.of(new Instruction(Op.STORE, 0, null), load, new Instruction(Op.RETURN, 0, null)));
        }
        var field = new Program.Field(
                new byte[] {'a'},
                pick(List.of(FieldType.values()), random),
                pick(List.of(Program.WhenAbsent.values()), random));
        return new Program(0, List.of(field), code);
    }

    private static byte[] damage(byte[] bytes, SplittableRandom random) {
        while (random.nextInt(8) == 0) {
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(random.nextBoolean() ? 16 : 256);
        }
        return bytes;
    }

    private static <T> T pick(List<T> choices, SplittableRandom random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
