package dev.hawser.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Finds the files that name the release but cannot take its number from the parent POM, and were left behind. */
class VersionsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    client/bom/pom.xml                       | <version>%s</version>
                    client/typescript/package.json           | "version": "%s"
                    deploy/compose/compose.yaml              | hawser:%s
                    deploy/helm/hawser/Chart.yaml            | appVersion: %s
                    docs/guide.md                            | <version>%s</version>
                    docs/spring.md                           | <version>%s</version>
                    """)
    void aFileNamesThisRelease(String file, String text) throws IOException {
        String release = Files.readString(Path.of("../pom.xml")).split("</?version>", 3)[1];

        assertThat(Files.readString(Path.of("..", file))).contains(text.formatted(release));
    }
}
