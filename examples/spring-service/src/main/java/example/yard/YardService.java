package example.yard;

import dev.hawser.Hawser;
import dev.hawser.SharedMap;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;

@SpringBootApplication
public class YardService {
    public static void main(String[] args) {
        SpringApplication.run(YardService.class, args);
    }

    @Bean
    SharedMap<String, Container> slots(Hawser hawser) {
        return hawser.create("yard/A").map("slots", Container.class);
    }
}
