"""Which signed lines the Python package believes."""

import base64

import pytest
from gridwise.signatures import has_signed

PRIME = 2**255 - 19
ORDER = 2**252 + 27742317777372353535851937790883648493
BASE = bytes([0x58] + [0x66] * 31)

# RFC 8032, section 7.1: a key, a message and its signature.
SIGNED = [
    [bytes.fromhex(part) for part in vector]
    for vector in [
        (
            "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a",
            "",
            "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e065224901555fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b",
        ),
        (
            "3d4017c3e843895a92b70aa74d1b7ebc9c982ccf2ec4968cc0cd55f12af4660c",
            "72",
            "92a009a9f0d4cab8720e820b5f642540a2b27b5416503f8fb3762223ebdb69da085ac1e43e15996e458f3613d0f11d8c387b2eaeb4302aeeb00d291612bb0c00",
        ),
    ]
]


def code(number):
    return number.to_bytes(32, "little")


def is_signed(key, message, signature):
    return has_signed(key.hex(), f"{message.decode()}.{base64.urlsafe_b64encode(signature).decode().rstrip('=')}")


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
    assert has_signed(key.hex(), line)
    for other in (line + "!", line + "\n", line + "==", line[:-1] + chr(ord(line[-1]) + 1), "", "\ud800."):
        assert not has_signed(key.hex(), other)
