package example;

import dev.understudy.client.ClientSettings;
import dev.understudy.remote.Cluster;
import java.nio.file.Path;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;

/** A web server in front of a cluster. It keeps no state, so any number of them can run. */
@SpringBootApplication
public class WebApp {
  public static void main(String[] args) {
    SpringApplication.run(WebApp.class, args);
  }

  /** One client serves all threads. Spring closes it at the end. */
  @Bean
  Cluster cluster(@Value("${cluster}") String address, @Value("${keys:}") String keys) {
    return Cluster.connect(address, keys.isEmpty() ? null : Path.of(keys), ClientSettings.DEFAULTS);
  }
}
