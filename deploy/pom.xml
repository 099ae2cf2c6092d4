<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
  xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.hawser</groupId>
    <artifactId>hawser-parent</artifactId>
    <version>0.7.0</version>
    <relativePath>../pom.xml</relativePath>
  </parent>

  <artifactId>hawser-deploy</artifactId>
  <description>Builds the container image, and tests the Compose file and the Helm chart</description>

  <properties>
    <maven.install.skip>true</maven.install.skip>
    <maven.deploy.skip>true</maven.deploy.skip>
    <!-- Any image with bash and a Java runtime of version 17 or later will do. -->
    <image.base>eclipse-temurin:25-jre</image.base>
    <image.name>hawser:${project.version}</image.name>
    <image.architecture>amd64</image.architecture>
    <image.root>${project.build.directory}/image-root</image.root>
    <kubernetes-model.version>7.9.0</kubernetes-model.version>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.hawser</groupId>
      <artifactId>hawser-cli</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <!-- Jib would copy a dependency of any other scope into the image. -->
      <groupId>org.jspecify</groupId>
      <artifactId>jspecify</artifactId>
      <version>1.0.1</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <!-- Helm itself, as a library. -->
      <groupId>com.marcnuri.helm-java</groupId>
      <artifactId>helm-java</artifactId>
      <version>0.0.15</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.fabric8</groupId>
      <artifactId>kubernetes-model-apps</artifactId>
      <version>${kubernetes-model.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.fabric8</groupId>
      <artifactId>kubernetes-model-batch</artifactId>
      <version>${kubernetes-model.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.fabric8</groupId>
      <artifactId>kubernetes-model-policy</artifactId>
      <version>${kubernetes-model.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-yaml</artifactId>
      <version>2.23.0</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <id>default-jar</id>
            <phase>none</phase>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <!-- Writes target/hawser-image.tar. It is not in the default build, because it downloads the base image. -->
      <id>image</id>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-antrun-plugin</artifactId>
            <version>3.1.0</version>
            <executions>
              <execution>
                <phase>prepare-package</phase>
                <goals>
                  <goal>run</goal>
                </goals>
                <configuration>
                  <target>
                    <delete dir="${image.root}"/>
                    <untar src="../cli/target/hawser-${project.version}.tar.gz" compression="gzip" dest="${image.root}/opt/hawser">
                      <cutdirsmapper dirs="1"/>
                    </untar>
                    <mkdir dir="${image.root}/var/lib/hawser"/>
                    <!-- Jib insists on this folder. -->
                    <mkdir dir="${project.build.outputDirectory}"/>
                    <copy todir="${image.root}/usr/local/bin">
                      <fileset dir="image"/>
                    </copy>
                  </target>
                </configuration>
              </execution>
            </executions>
          </plugin>
          <plugin>
            <groupId>com.google.cloud.tools</groupId>
            <artifactId>jib-maven-plugin</artifactId>
            <version>3.5.2</version>
            <configuration>
              <from>
                <image>${image.base}</image>
                <platforms>
                  <platform>
                    <architecture>${image.architecture}</architecture>
                    <os>linux</os>
                  </platform>
                </platforms>
              </from>
              <to>
                <image>${image.name}</image>
              </to>
              <container>
                <entrypoint>/opt/hawser/hawser</entrypoint>
                <args>--help</args>
                <user>10001:10001</user>
                <workingDirectory>/var/lib/hawser</workingDirectory>
                <volumes>/var/lib/hawser</volumes>
                <ports>7400,7490</ports>
                <labels>
                  <org.opencontainers.image.title>Hawser</org.opencontainers.image.title>
                  <org.opencontainers.image.version>${project.version}</org.opencontainers.image.version>
                  <org.opencontainers.image.licenses>Apache-2.0</org.opencontainers.image.licenses>
                </labels>
              </container>
              <extraDirectories>
                <paths>${image.root}</paths>
                <permissions>
                  <permission>
                    <file>/opt/hawser/hawser</file>
                    <mode>755</mode>
                  </permission>
                  <permission>
                    <file>/usr/local/bin/*</file>
                    <mode>755</mode>
                  </permission>
                  <permission>
                    <!-- Jib gives every file to root, and a new Docker volume takes its rights from this folder. -->
                    <file>/var/lib/hawser</file>
                    <mode>777</mode>
                  </permission>
                </permissions>
              </extraDirectories>
              <outputPaths>
                <tar>${project.build.directory}/hawser-image.tar</tar>
              </outputPaths>
            </configuration>
            <executions>
              <execution>
                <phase>package</phase>
                <goals>
                  <goal>buildTar</goal>
                </goals>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
