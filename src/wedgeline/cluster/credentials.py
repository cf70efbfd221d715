"""Generates the cluster secret, the worker credential and the certificates of etcd."""

import datetime
import ipaddress
import os
from collections.abc import Iterable
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from wedgeline.cluster.files import write_file
from wedgeline.config import Credential, Role

SECRET_MODE = 0o600
_AUTHORITY_NAME = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "wedgeline authority")])
_MEMBER_NAME = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "wedgeline registry")])


def create_credentials(admin_path: Path, worker_path: Path) -> None:
    credential = Credential(Role.ADMIN, os.urandom(32))
    write_file(admin_path, credential.format_file(), SECRET_MODE)
    write_file(worker_path, credential.derive(Role.WORKER).format_file(), SECRET_MODE)


def create_certificates(tls_directory: Path, hosts: Iterable[str]) -> None:
    """Write a certificate authority, and one member certificate that every registry node presents."""
    tls_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    key = _create_key(tls_directory / "ca.key")
    _create_key(tls_directory / "member.key")
    builder = _start_certificate(_AUTHORITY_NAME, key).add_extension(x509.BasicConstraints(True, 0), critical=True)
    _write_certificate(tls_directory / "ca.pem", builder, key)
    issue_member_certificate(tls_directory, hosts)


def issue_member_certificate(tls_directory: Path, hosts: Iterable[str]) -> None:
    """Replace member.pem with a certificate for `hosts`. The keys stay, so earlier certificates remain valid."""
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    builder = (
        _start_certificate(_MEMBER_NAME, _load_key(tls_directory / "member.key"))
        .add_extension(x509.SubjectAlternativeName(map(_convert_host, sorted(set(hosts)))), critical=False)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
    )
    _write_certificate(tls_directory / "member.pem", builder, _load_key(tls_directory / "ca.key"))


def _convert_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _create_key(path: Path) -> ec.EllipticCurvePrivateKey:
    key = ec.generate_private_key(ec.SECP256R1())
    content = key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    write_file(path, content, SECRET_MODE)
    return key


def _load_key(path: Path) -> ec.EllipticCurvePrivateKey:
    key = serialization.load_pem_private_key(path.read_bytes(), password=None)
    assert isinstance(key, ec.EllipticCurvePrivateKey)
    return key


def _start_certificate(subject: x509.Name, key: ec.EllipticCurvePrivateKey) -> x509.CertificateBuilder:
    # The validity is unbounded in practice, so that neither age nor a wrong clock can stop the registry.
    return x509.CertificateBuilder(
        issuer_name=_AUTHORITY_NAME,
        subject_name=subject,
        public_key=key.public_key(),
        serial_number=x509.random_serial_number(),
        not_valid_before=datetime.datetime(1970, 1, 1),
        not_valid_after=datetime.datetime(9999, 12, 31),
    )


def _write_certificate(path: Path, builder: x509.CertificateBuilder, key: ec.EllipticCurvePrivateKey) -> None:
    write_file(path, builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM), SECRET_MODE)
