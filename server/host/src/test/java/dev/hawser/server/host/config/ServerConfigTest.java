package dev.hawser.server.host.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServerConfigTest {
    private static final String MINIMAL = "id = 1\ndata = 'data'\n";

    private final Path folder;

    ServerConfigTest(@TempDir Path folder) {
        this.folder = folder;
    }

    @Test
    void aStoreRefusesAFolderWithoutTimesOfBirthUnlessThatIsAllowed() throws IOException {
        String least = "id = 1\ndata = \"data\"\n";
        ServerConfig store = load(least, Map.of());

        store.requireDetectableCopies(true);
        assertThatThrownBy(() -> store.requireDetectableCopies(false))
                .hasMessageContaining("allow-undetected-copies = true");
        load(least + "allow-undetected-copies = true", Map.of()).requireDetectableCopies(false);
        load(least + "roles = [\"gateway\"]", Map.of()).requireDetectableCopies(false);
    }

    @Test
    void aSmallHeapTakesFewerClientsByDefault() {
        assertThat(Tuning.connectionsThatFit(256 << 20)).isEqualTo(4_096);
        assertThat(Tuning.connectionsThatFit(2L << 30)).isEqualTo(20_000);
    }

    @Test
    void flagsWinOverTheFileAndPathsStartFromIt() throws IOException {
        var config = load(MINIMAL + "roles = ['gateway']\n[seeds]\n2 = 'port-2:7400'", Map.of("id", "7"));

        assertThat(config.id()).isEqualTo(7);
        assertThat(config.data()).isEqualTo(folder.resolve("data"));
        assertThat(config.store()).isFalse();
        assertThat(config.seeds()).isEqualTo(Map.of(2, "port-2:7400"));
    }

    @Test
    void everyMistakeIsNamedWithItsLine() {
        assertThatThrownBy(() -> load("id = 'one'\nlisen = 'a:1'\nroles = []\n[seeds]\nfirst = 'a'", Map.of()))
                .hasMessageContainingAll(
                        "hawser.toml:1: 'id' must be a whole number",
                        "hawser.toml:2: 'lisen' is not a setting. The nearest is 'listen'",
                        "hawser.toml:3: 'roles' must be a list",
                        "hawser.toml:5: 'seeds.first' must be an address",
                        "'data' is missing");
        assertThatThrownBy(() -> load("id = 1\ndata = /var", Map.of())).hasMessageContaining("hawser.toml:2");
    }

    @Test
    void anUnsecuredServerLeavesLoopbackOnlyWhenToldInSoManyWords() throws IOException {
        String open = MINIMAL + "listen = '0.0.0.0:7400'\nadvertise = 'port-1:7400'\n";

        assertThatThrownBy(() -> load(open, Map.of())).hasMessageContaining("anyone on the network");
        assertThat(load(open + "security.allow-unsecured-network = true", Map.of())
                        .security())
                .isNull();
    }

    @Test
    void halfOfSecurityIsAMistake() {
        assertThatThrownBy(() -> load(MINIMAL + "security.jwks-url = 'http://example.org/keys'", Map.of()))
                .hasMessageContainingAll("'security.certificate' is missing", "must be an https:// address");
    }

    @Test
    void keysFromAFileNeedAnAudienceToo() {
        String file = MINIMAL + "security.token-key = 'keys.json'\n";

        assertThatThrownBy(() -> load(file, Map.of())).hasMessageContaining("'security.token-audience' is missing");
        assertThatThrownBy(() -> load(file + "security.token-audience = 'port'", Map.of()))
                .hasMessageNotContaining("audience");
    }

    @Test
    void keysFromAnIdentityProviderNeedAnAudienceAndAnIssuer() {
        String provider = MINIMAL + "security.jwks-url = 'https://login.example/keys'\n";

        assertThatThrownBy(() -> load(provider, Map.of())).hasMessageContaining("'security.token-audience' is missing");
        assertThatThrownBy(() -> load(provider + "security.token-audience = 'port'", Map.of()))
                .hasMessageContaining("'security.token-issuer' is missing")
                .hasMessageNotContaining("audience");
    }

    @ParameterizedTest
    @CsvSource({
        "https://login.example/jwk/token@system.example, true",
        "https://login.example/a%20b/c:d?e=f+g, true",
        "https://my_login:8443/keys, true",
        "https://[::1]:8443, true",
        "http://localhost:8080/a@b, true",
        "http://localhost@login.example/keys, false",
        "http://localhost.example/keys, false",
        "https:///keys, false",
        "https://login.example/a b, false",
        "file:///keys, false",
        "keys, false"
    })
    void anAddressOfKeysIsAnyThatNobodyCanChangeInTransit(String address, boolean isTaken) {
        Throwable mistakes = catchThrowable(() -> load(MINIMAL + "security.jwks-url = '" + address + "'", Map.of()));

        assertThat(mistakes.toString().contains("must be an https:// address")).isEqualTo(!isTaken);
    }

    @Test
    void aServerThatOtherMachinesCanReachTakesHalfOfItsOwn() throws IOException {
        var none = new Settings(null, Map.of());
        assertThat(Stream.of(1024, 3072, 8192, 24_000, 65_536)
                        .map(mib -> Memory.from(none, mib, true).mib()))
                .containsExactly(256L, 1024L, 4096L, 12_000L, 12_288L);

        String reachable = MINIMAL
                + "listen = '0.0.0.0:7400'\nadvertise = 'port-1:7400'\nsecurity.allow-unsecured-network = true\n";
        Memory half = Memory.from(none, Memory.machineMib(), true);
        Memory quarter = Memory.from(none, Memory.machineMib(), false);
        assertThat(load(reachable, Map.of()).memory()).isEqualTo(half);
        assertThat(load(reachable + "roles = 'gateway'", Map.of()).memory()).isEqualTo(half);
        assertThat(load(MINIMAL, Map.of()).memory()).isEqualTo(quarter);
    }

    @Test
    void memoryIsASizeThatTheMachineHas() throws IOException {
        assertThat(load(MINIMAL + "memory = '1g'", Map.of()).memory()).isEqualTo(new Memory(1024, true));
        assertThat(Memory.from(new Settings(null, Map.of()), 16_384, false)).isEqualTo(new Memory(4096, false));
        assertThatThrownBy(() -> load(MINIMAL + "memory = 8", Map.of())).hasMessageContaining("a size such as");
        assertThatThrownBy(() -> load(MINIMAL + "memory = '999999g'", Map.of()))
                .hasMessageContaining("this machine has");
    }

    private ServerConfig load(String toml, Map<String, String> flags) throws IOException {
        return ServerConfig.load(Files.writeString(folder.resolve("hawser.toml"), toml), flags);
    }
}
