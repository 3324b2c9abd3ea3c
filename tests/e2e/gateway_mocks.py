"""UPnP and NAT-PMP servers on a test home's router. They install real forwarding rules."""

import contextlib
import http.server
import re
import socket
import socketserver
import struct
import threading

from namespaces import ROUTER_IPV4

SSDP_GROUP = "239.255.255.250"
SERVICE = "urn:schemas-upnp-org:service:WANIPConnection:1"
DEVICE = "urn:schemas-upnp-org:device:InternetGatewayDevice:1"
DESCRIPTION = f"""<?xml version="1.0"?><root><device><deviceType>{DEVICE}</deviceType><serviceList>
<service><serviceType>urn:schemas-upnp-org:service:WANCommonInterfaceConfig:1</serviceType>
<controlURL>/common</controlURL></service>
<service><serviceType>{SERVICE}</serviceType><controlURL>/control</controlURL></service>
</serviceList></device></root>"""


class Gateway:
    def __init__(self, home):
        self.home = home
        self.mapped_ports = set()
        self.packet_count = 0

    def add_mapping(self, public_port, host, private_port):
        rule = f"iifname wan udp dport {public_port} dnat ip to {host}:{private_port}"
        self.home.add_rule("prerouting", rule)
        self.mapped_ports.add(private_port)


class NatPmpHandler(socketserver.BaseRequestHandler):
    def handle(self):
        request, server_socket = self.request
        gateway = self.server.gateway
        gateway.packet_count += 1
        version, opcode, _, port, public_port, lifetime_s = struct.unpack("!BBHHHI", request)
        assert (version, opcode) == (0, 1)
        if lifetime_s:
            gateway.add_mapping(public_port, self.client_address[0], port)
        else:
            gateway.mapped_ports.discard(port)
        reply = struct.pack("!BBHIHHI", 0, 129, 0, 1, port, public_port, lifetime_s)
        server_socket.sendto(reply, self.client_address)


class SsdpHandler(socketserver.BaseRequestHandler):
    def handle(self):
        self.server.gateway.packet_count += 1
        reply = (
            f"HTTP/1.1 200 OK\r\nST: {DEVICE}\r\nUSN: uuid:1::{DEVICE}\r\n"
            f"LOCATION: http://{ROUTER_IPV4}:5000/description.xml\r\n\r\n"
        )
        self.request[1].sendto(reply.encode(), self.client_address)


class UpnpHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_xml(DESCRIPTION)

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"])).decode()
        fields = dict(re.findall(r"<New(\w+)>([^<]*)<", body))
        if "#AddPortMapping" in self.headers["SOAPAction"]:
            self.server.gateway.add_mapping(
                int(fields["ExternalPort"]), fields["InternalClient"], int(fields["InternalPort"])
            )
        elif "#DeletePortMapping" in self.headers["SOAPAction"]:
            self.server.gateway.mapped_ports.discard(int(fields["ExternalPort"]))
        self.send_xml("<Envelope><NewConnectionStatus>Connected</NewConnectionStatus></Envelope>")

    def send_xml(self, text):
        self.send_response(200)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text.encode())


@contextlib.contextmanager
def run_gateway(home):
    gateway = Gateway(home)
    with home.router.enter():
        ssdp_server = socketserver.UDPServer(("", 1900), SsdpHandler)
        membership = socket.inet_aton(SSDP_GROUP) + socket.inet_aton(ROUTER_IPV4)
        ssdp_server.socket.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, membership)
        servers = [
            ssdp_server,
            socketserver.UDPServer((ROUTER_IPV4, 5351), NatPmpHandler),
            socketserver.TCPServer((ROUTER_IPV4, 5000), UpnpHandler),
        ]
    with contextlib.ExitStack() as stack:
        for server in servers:
            server.gateway = gateway
            stack.enter_context(server)
            threading.Thread(target=server.serve_forever, args=[0.05]).start()
            stack.callback(server.shutdown)
        yield gateway
