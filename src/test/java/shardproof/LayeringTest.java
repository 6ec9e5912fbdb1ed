package shardproof;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LayeringTest {
    /** A package may use its own line and those before it. */
    private static final List<List<String>> LAYERS = List.of(
            List.of("common"),
            List.of("store"),
            List.of("workstore", "checksum"),
            List.of("row"),
            List.of("job"),
            List.of("format"),
            List.of("input"),
            List.of("scan"),
            List.of("manifest", "reconcile", "certificate", "task"),
            List.of("rules", "api"),
            List.of("log"),
            List.of("ledger"),
            List.of("worker"),
            List.of("control"),
            List.of("cluster"),
            List.of("generate"),
            List.of("survey", "evidence"),
            List.of("cli"));

    /** The uses between sub-packages that still close a cycle. None may be added. */
    private static final Map<String, List<String>> BACKWARD = Map.of(
            "store", List.of("store.local", "store.s3"),
            "rules", List.of("rules.custody"),
            "log.raft.ratis", List.of("log.raft.admission"),
            "ledger.upgrade", List.of("ledger"));

    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("shardproof");

    @Test
    void everyPackageHasALayer() {
        assertThat(CLASSES.stream().map(LayeringTest::packageOf).distinct())
                .isNotEmpty()
                .isSubsetOf(LAYERS.stream().flatMap(List::stream).toList());
    }

    @Test
    void importsPointOneWay() {
        assertThat(dependencies()
                        .filter(use -> layerOf(use.getTargetClass()) > layerOf(use.getOriginClass()))
                        .map(Dependency::getDescription))
                .isEmpty();
        slices().matching("shardproof.(*)..").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void subPackagesFormNoFurtherCycle() {
        MutableGraph<String> uses = GraphBuilder.directed().build();
        dependencies().forEach(use -> {
            String origin = subPackageOf(use.getOriginClass());
            String target = subPackageOf(use.getTargetClass());
            if (!origin.equals(target)
                    && !BACKWARD.getOrDefault(origin, List.of()).contains(target)) {
                uses.putEdge(origin, target);
            }
        });

        assertThat(uses.edges())
                .isNotEmpty()
                .filteredOn(edge -> Graphs.reachableNodes(uses, edge.target()).contains(edge.source()))
                .isEmpty();
    }

    @Test
    void noTwoClassesShareAName() {
        assertThat(CLASSES.stream()
                        .filter(JavaClass::isTopLevelClass)
                        .map(JavaClass::getSimpleName)
                        .filter(name -> !name.equals("package-info")))
                .doesNotHaveDuplicates();
    }

    /** A newcomer can follow a job from its listing to its certificates without meeting a release or an erasure. */
    @Test
    void verificationImportsNoCustody() {
        noClasses()
                .that()
                .resideInAnyPackage("shardproof.control.*", "shardproof.worker.*")
                .and()
                .resideOutsideOfPackages("..custody..", "shardproof.control.offenders")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("shardproof.control.custody..", "shardproof.worker.custody..")
                .check(CLASSES);
    }

    /** An auditor can read this package alone. */
    @Test
    void signingStandsAlone() {
        assertThat(packagesUsedBy("certificate")).isSubsetOf("certificate", "common");
    }

    /** A bug that both shared would make the generator's answer agree with a wrong verdict. */
    @Test
    void theGeneratorSharesNoReadingOrHashingWithTheVerifier() {
        assertThat(packagesUsedBy("generate")).doesNotContain("format", "scan", "reconcile");
    }

    private static Stream<String> packagesUsedBy(String origin) {
        return dependencies()
                .filter(use -> packageOf(use.getOriginClass()).equals(origin))
                .map(use -> packageOf(use.getTargetClass()))
                .distinct();
    }

    private static Stream<Dependency> dependencies() {
        return CLASSES.stream()
                .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                .filter(use -> use.getTargetClass().getPackageName().startsWith("shardproof."));
    }

    private static String packageOf(JavaClass type) {
        return type.getPackageName().split("\\.", -1)[1];
    }

    private static String subPackageOf(JavaClass type) {
        return type.getPackageName().substring("shardproof.".length());
    }

    private static int layerOf(JavaClass type) {
        return LAYERS.stream()
                .takeWhile(layer -> !layer.contains(packageOf(type)))
                .toList()
                .size();
    }
}
