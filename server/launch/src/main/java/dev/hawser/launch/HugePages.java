package dev.hawser.launch;

import java.nio.file.Path;

/** For which memory the operating system gives transparent huge pages to a process that asks. */
enum HugePages {
    NEVER,
    FOR_PRIVATE_MEMORY,
    FOR_ALL_MEMORY;

    private static final Path SETTINGS = Path.of("/sys/kernel/mm/transparent_hugepage");

    static HugePages ofThisMachine() {
        if (!isOn("enabled")) {
            return NEVER;
        }
        return isOn("shmem_enabled") ? FOR_ALL_MEMORY : FOR_PRIVATE_MEMORY;
    }

    private static boolean isOn(String setting) {
        String choices = Jdk.read(SETTINGS.resolve(setting));
        return !choices.isEmpty() && !choices.contains("[never]") && !choices.contains("[deny]");
    }
}
