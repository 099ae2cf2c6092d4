package dev.hawser.server.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.ManualLoop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.replication.world.Mailbox;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LargeAnswersTest {
    private static final Mailbox SLOW = new Mailbox(2, Mailbox.Kind.HISTORY, 1);
    private static final Mailbox QUICK = new Mailbox(3, Mailbox.Kind.HISTORY, 1);

    private final ManualLoop loop = new ManualLoop();
    private final Set<Mailbox> stalled = new HashSet<>(Set.of(SLOW));
    private final List<Integer> answered = new ArrayList<>();
    private final LargeAnswers answers = new LargeAnswers(
            loop,
            stalled::contains,
            new Silence(Micros.ofMillis(100), Micros.ofMillis(250)),
            Sizes.SHIPPED,
            () -> 10 << 20);

    @Test
    void aStalledLaneGetsNoMoreAndHoldsUpNoOther() {
        ask(SLOW, 1);
        ask(SLOW, 2);
        ask(QUICK, 3);
        ask(QUICK, 4);
        loop.passMillis(100);

        assertThat(answered).containsExactly(1, 3, 4);
    }

    @Test
    void aRepeatedQuestionIsAnsweredOnceAndAnAbandonedOneNever() {
        ask(SLOW, 1);
        ask(SLOW, 2);
        for (int repeat = 0; repeat < 10; repeat++) {
            ask(SLOW, 1);
            ask(SLOW, 3);
            loop.passMillis(300);
        }
        stalled.clear();
        loop.passMillis(100);

        assertThat(answered).containsExactly(1, 3);
    }

    private void ask(Mailbox lane, int request) {
        var question = new LargeAnswers.Question(lane, request);
        if (!answers.absorbsRepeat(question) && answers.admits(question, () -> ask(lane, request))) {
            answered.add(request);
            answers.onSent(question, 1 << 20, loop.nowMicros());
        }
    }
}
