"""The Python package's Ed25519 and BLAKE3, against the published vectors and hostile signatures."""

import base64

import pytest

from gridwise.distrust import _has_signed
from gridwise.primitives import BASE, ORDER, PRIME, derive_key, is_signed

# RFC 8032, section 7.1: a key, a message and its signature.
SIGNED = [
    [bytes.fromhex(part) for part in vector]
    for vector in [
        (
            "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a",
            "",
            "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155"
            "5fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b",
        ),
        (
            "3d4017c3e843895a92b70aa74d1b7ebc9c982ccf2ec4968cc0cd55f12af4660c",
            "72",
            "92a009a9f0d4cab8720e820b5f642540a2b27b5416503f8fb3762223ebdb69da"
            "085ac1e43e15996e458f3613d0f11d8c387b2eaeb4302aeeb00d291612bb0c00",
        ),
        (
            "fc51cd8e6218a1a38da47ed00230f0580816ed13ba3303ac5deb911548908025",
            "af82",
            "6291d657deec24024827e69c3abe01a30ce548a284743a445e3680d7db5ac3ac"
            "18ff9b538d16f290ae67f760984dc6594a7c15e9716ed28dc027beceea1ec40a",
        ),
    ]
]

# BLAKE3's own, by the length of the input.
CONTEXT = "BLAKE3 2019-12-27 16:29:52 test vectors context"
DERIVED = {
    0: "2cc39783c223154fea8dfb7c1b1660f2ac2dcbd1c1de8277b0b0dd39b7e50d7d",
    1: "b3e2e340a117a499c6cf2398a19ee0d29cca2bb7404c73063382693bf66cb06c",
    63: "b6451e30b953c206e34644c6803724e9d2725e0893039cfc49584f991f451af3",
    64: "a5c4a7053fa86b64746d4bb688d06ad1f02a18fce9afd3e818fefaa7126bf73e",
    65: "51fd05c3c1cfbc8ed67d139ad76f5cf8236cd2acd26627a30c104dfd9d3ff8a8",
    127: "c91c090ceee3a3ac81902da31838012625bbcd73fcb92e7d7e56f78deba4f0c3",
    128: "81720f34452f58a0120a58b6b4608384b5c51d11f39ce97161a0c0e442ca0225",
    129: "938d2d4435be30eafdbb2b7031f7857c98b04881227391dc40db3c7b21f41fc1",
    1023: "74a16c1c3d44368a86e1ca6df64be6a2f64cce8f09220787450722d85725dea5",
    1024: "7356cd7720d5b66b6d0697eb3177d9f8d73a4a5c5e968896eb6a689684302706",
}


def code(number):
    return number.to_bytes(32, "little")


def test_keys_are_derived_as_published_or_not_at_all():
    for length, key in DERIVED.items():
        assert derive_key(CONTEXT, bytes(index % 251 for index in range(length))).hex() == key
    with pytest.raises(ValueError):
        derive_key(CONTEXT, bytes(1025))


@pytest.mark.parametrize(("key", "message", "signature"), SIGNED)
def test_a_signature_holds_only_as_it_was_made(key, message, signature):
    assert is_signed(key, message, signature)
    assert not is_signed(key, message + b"\0", signature)
    nonce, scalar = signature[:32], int.from_bytes(signature[32:], "little")
    # Points of order 1, 2 and 4, two that are not written in the one way, and a number that is no point.
    odd = [code(number) for number in (1, PRIME - 1, 0, PRIME + 1, 1 + 2**255, 2)]
    for other in [*odd, BASE, b"", key[:-1], key + b"\0"]:
        assert not is_signed(other, message, signature)
    forged = [nonce + code(scalar + ORDER), nonce + code(ORDER - scalar), signature[:-1], signature + b"\0", b""]
    forged += [point + code(number) for point in odd for number in (0, scalar)]
    forged += [signature[:at] + bytes([signature[at] ^ 128]) + signature[at + 1 :] for at in range(7, 64, 8)]
    assert not any(is_signed(key, message, one) for one in forged)


def test_a_signed_line_has_one_spelling():
    key, message, signature = SIGNED[1]
    line = f"{message.decode()}.{base64.urlsafe_b64encode(signature).decode().rstrip('=')}"
    assert _has_signed(key.hex(), line)
    for other in (line + "!", line + "\n", line + "==", line[:-1] + chr(ord(line[-1]) + 1), "", "\ud800."):
        assert not _has_signed(key.hex(), other)
