package dev.hawser.spring;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds the page on Spring Boot to the code. */
class DocumentTest {
    private static final Path PAGE = Path.of("../../docs/spring.md");

    @Test
    void everySampleIsPartOfTheExampleService() throws IOException {
        var code = new StringBuilder();
        try (Stream<Path> files = Files.walk(Path.of("../../examples/spring-service/src"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                code.append(Files.readString(file).replaceAll("\\s", ""));
            }
        }
        List<String> samples = Pattern.compile("```java\\R(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(PAGE))
                .results()
                .map(block -> block.group(1))
                .toList();

        assertThat(samples).isNotEmpty().allMatch(sample -> code.indexOf(sample.replaceAll("\\s", "")) >= 0);
    }

    @Test
    void everyPropertyIsInTheTable() throws IOException {
        List<String> rows = Stream.of(HawserProperties.class.getRecordComponents())
                .map(property -> property.getName().replaceAll("([A-Z])", "-$1").toLowerCase(Locale.ROOT))
                .map(name -> "| `hawser." + name + "` |")
                .toList();

        assertThat(Files.readString(PAGE)).contains(rows);
    }
}
