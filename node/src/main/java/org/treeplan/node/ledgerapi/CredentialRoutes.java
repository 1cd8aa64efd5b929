package org.treeplan.node.ledgerapi;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.treeplan.node.enrollment.EnrollmentBodies.CredentialList;
import org.treeplan.node.enrollment.EnrollmentBodies.CredentialRequest;
import org.treeplan.node.enrollment.EnrollmentBodies.CredentialView;
import org.treeplan.node.http.Requests;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.registry.ApiCredential;
import org.treeplan.protocol.registry.ApiCredential.Role;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.registry.RegistryCommand;
import org.treeplan.protocol.runtime.RefusedException;

/** The routes that list, create and revoke API credentials. */
final class CredentialRoutes {
  private final RegistryAccess access;
  private final LedgerState state;

  CredentialRoutes(RegistryAccess access, LedgerState state) {
    this.state = state;
    this.access = access;
  }

  void registerRoutes(RoutesConfig routes) {
    routes.get(
        "/v1/credentials", access.createQueryHandler(context -> CredentialRoutes::listCredentials));
    routes.put("/v1/credentials/{name}", access.createOperatorHandler(this::addCredential));
    routes.delete("/v1/credentials/{name}", access.createRevocationHandler(this::revokeCredential));
  }

  private static CredentialList listCredentials(Registry registry) {
    return new CredentialList(
        registry.getCredentials().listValid().stream()
            .sorted(Comparator.comparing(ApiCredential::name))
            .map(
                credential ->
                    new CredentialView(
                        credential.name(),
                        credential.role() != Role.OPERATOR,
                        credential.nodeIds()))
            .toList());
  }

  private CompletableFuture<?> addCredential(Context context) {
    CredentialRequest request = Requests.readJson(context, CredentialRequest.class);
    Role readerRole = request.nodeIds().isEmpty() ? Role.READ_ONLY : Role.GRID;
    Role role = request.readOnly() ? readerRole : Role.OPERATOR;
    GridRoutes.requireNodes(state.getGrid(), request.nodeIds());
    return access.commitRequest(
        context,
        registry ->
            new RegistryCommand.AddCredential(
                new ApiCredential(
                    context.pathParam("name"), role, request.tokenSha256(), request.nodeIds())));
  }

  private CompletableFuture<Map<String, String>> revokeCredential(Context context) {
    String name = context.pathParam("name");
    return access.commitRequest(
        context,
        registry ->
            new RegistryCommand.RevokeCredential(getCredential(registry, name).tokenHash()));
  }

  private static ApiCredential getCredential(Registry registry, String name) {
    return registry.getCredentials().listValid().stream()
        .filter(credential -> credential.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new RefusedException(
                    RefusedException.Reason.NOT_FOUND, "credential '" + name + "' does not exist"));
  }
}
