package dev.hawser.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ModelsTest {
    @Test
    void eachModelKeepsItsPropertiesAndFindsItsPlantedFaults() throws IOException, InterruptedException {
        assumeTrue(isInstalled("spin") && isInstalled("gcc"), "The models need spin and gcc.");

        Process check = new ProcessBuilder("./check").redirectErrorStream(true).start();
        String table = new String(check.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(check.waitFor()).as(table).isZero();
        assertThat(table).contains("| holds |", "| fails |");
    }

    private static boolean isInstalled(String program) {
        return Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
                .anyMatch(folder -> Files.isExecutable(Path.of(folder, program)));
    }
}
