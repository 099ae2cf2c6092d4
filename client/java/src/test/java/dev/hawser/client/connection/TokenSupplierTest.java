package dev.hawser.client.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.ManualLoop;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenSupplierTest {
    @ParameterizedTest
    @ValueSource(strings = {"", "\n"})
    void theLastTokenServesWhileItsFileIsBeingRewritten(String meanwhile) {
        var loop = new ManualLoop();
        Iterator<String> file = List.of("first", meanwhile, "second").iterator();
        var tokens = new Tokens(file::next, Runnable::run, loop);

        for (String expected : List.of("first", "second")) {
            tokens.refresh();
            loop.settle();

            assertThat(tokens.current()).isEqualTo(expected);
        }
    }
}
