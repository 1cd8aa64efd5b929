package org.treeplan.node.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.KeyPair;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.treeplan.node.tls.Certificates;
import org.treeplan.protocol.crypto.Cryptography;
import org.treeplan.protocol.crypto.Keys;

class NativeCryptographyTest {
  private final KeyPair ledgerKeys = Certificates.generateKeyPair();
  private final List<Cryptography> implementations =
      List.of(
          NativeCryptography.create(ledgerKeys.getPublic()),
          new PortableCryptography(ledgerKeys.getPublic()));
  private final Random random = new Random(1);

  @Test
  void computesPublicKeysOnSeveralThreads() {
    List<byte[]> privateKeys = Stream.generate(this::generateBytes).limit(4_000).toList();
    ExecutorService executor = Executors.newFixedThreadPool(8);

    List<CompletableFuture<byte[]>> publicKeys =
        privateKeys.stream()
            .map(
                key ->
                    CompletableFuture.supplyAsync(
                        () -> implementations.get(0).computePublicKey(key), executor))
            .toList();
    executor.shutdown();

    assertThat(publicKeys.stream().map(CompletableFuture::join).toArray())
        .isEqualTo(privateKeys.stream().map(Keys::computePublicKey).toArray());
  }

  @Test
  void agreesTheSameSecretsAsTheJavaImplementation() {
    for (int trial = 0; trial < 100; trial++) {
      byte[] privateKey = generateBytes();
      byte[] peerPublicKey = trial == 0 ? new byte[Keys.KEY_BYTES] : generateBytes();
      assertThat(implementations.get(0).agreeSecret(privateKey, peerPublicKey))
          .isEqualTo(implementations.get(1).agreeSecret(privateKey, peerPublicKey));
    }
  }

  @Test
  void opensOnlyIntactMessagesOfEitherImplementation() {
    byte[] privateKey = generateBytes();
    byte[] publicKey = Keys.computePublicKey(privateKey);
    byte[] context = generateBytes();
    byte[] plaintext = generateBytes();
    for (Cryptography sender : implementations) {
      byte[] sealed = sender.seal(publicKey, context, plaintext);
      for (Cryptography recipient : implementations) {
        assertThat(recipient.open(privateKey, publicKey, context, sealed)).hasValue(plaintext);
        assertThat(recipient.open(privateKey, publicKey, generateBytes(), sealed)).isEmpty();
        assertThat(recipient.open(generateBytes(), publicKey, context, sealed)).isEmpty();
        for (int length : new int[] {0, 31, 32, 40, sealed.length - 1}) {
          assertThat(recipient.open(privateKey, publicKey, context, Arrays.copyOf(sealed, length)))
              .isEmpty();
        }
      }
    }
  }

  @Test
  void acceptsOnlyTheLedgersSignatureOfTheSameMessage() {
    byte[] message = generateBytes();
    byte[] signature = new AuthorityKey(ledgerKeys.getPrivate()).sign(message);
    byte[] foreignSignature =
        new AuthorityKey(Certificates.generateKeyPair().getPrivate()).sign(message);
    for (Cryptography cryptography : implementations) {
      assertThat(cryptography.isSignedByLedger(message, signature)).isTrue();
      assertThat(cryptography.isSignedByLedger(generateBytes(), signature)).isFalse();
      assertThat(cryptography.isSignedByLedger(message, foreignSignature)).isFalse();
      assertThat(cryptography.isSignedByLedger(message, new byte[3])).isFalse();
    }
  }

  private byte[] generateBytes() {
    byte[] bytes = new byte[Keys.KEY_BYTES];
    random.nextBytes(bytes);
    return bytes;
  }
}
