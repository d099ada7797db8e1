//! What the TUN device hands over: a virtio header, and up to 64 KiB that stand for many segments.

use std::net::Ipv4Addr;
use std::ops::Range;

use etherparse::{IpNumber, Ipv4HeaderSlice, TcpHeaderSlice, UdpHeader, UdpHeaderSlice};
use tun_rs::{VIRTIO_NET_HDR_LEN, VirtioNetHdr};

/// The flag for a packet that is a single segment.
const NOT_SEGMENTED: u8 = 0;

pub(super) struct Packet<'a> {
    virtio: VirtioNetHdr,
    pub ip: Ipv4HeaderSlice<'a>,
    transport: Transport<'a>,
    payload: &'a [u8],
    whole: &'a [u8],
}

enum Transport<'a> {
    Tcp(TcpHeaderSlice<'a>),
    Udp(UdpHeaderSlice<'a>),
    /// Another protocol, or a later fragment of a datagram.
    Other,
}

impl<'a> Packet<'a> {
    pub fn parse(whole: &'a [u8]) -> Option<Packet<'a>> {
        let virtio = VirtioNetHdr::decode(whole).ok()?;
        let ip = Ipv4HeaderSlice::from_slice(&whole[VIRTIO_NET_HDR_LEN..]).ok()?;
        let rest = &whole[VIRTIO_NET_HDR_LEN + ip.slice().len()..];
        let (header_bytes, transport) = match (ip.fragments_offset().value(), ip.protocol()) {
            (0, IpNumber::TCP) => {
                let tcp = TcpHeaderSlice::from_slice(rest).ok()?;
                (tcp.slice().len(), Transport::Tcp(tcp))
            }
            (0, IpNumber::UDP) => {
                (UdpHeader::LEN, Transport::Udp(UdpHeaderSlice::from_slice(rest).ok()?))
            }
            _ => (0, Transport::Other),
        };
        Some(Packet { virtio, ip, transport, payload: &rest[header_bytes..], whole })
    }

    /// The source's and the destination's.
    pub fn addresses(&self) -> [Ipv4Addr; 2] {
        [self.ip.source_addr(), self.ip.destination_addr()]
    }

    pub fn ports(&self) -> Option<[u16; 2]> {
        match &self.transport {
            Transport::Tcp(tcp) => Some([tcp.source_port(), tcp.destination_port()]),
            Transport::Udp(udp) => Some([udp.source_port(), udp.destination_port()]),
            Transport::Other => None,
        }
    }

    /// What each segment carries beside its payload.
    pub fn header_bytes(&self) -> usize {
        self.whole.len() - VIRTIO_NET_HDR_LEN - self.payload.len()
    }

    /// Each segment's part of the payload. There is always at least one.
    pub fn segments(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let (size, is_whole) = (self.payload.len(), self.virtio.gso_type == NOT_SEGMENTED);
        let step = if is_whole { size } else { self.virtio.gso_size.into() }.max(1);
        (0..size.max(1)).step_by(step).map(move |start| start..size.min(start + step))
    }

    /// A packet of only some segments. The kernel trusts the checksums of TCP and UDP here, since it
    /// had left those to the device.
    pub fn part(&self, span: Range<usize>) -> Vec<u8> {
        if span.len() == self.payload.len() {
            return self.whole.to_vec();
        }
        let mut virtio = self.virtio;
        if span.len() <= virtio.gso_size.into() {
            (virtio.gso_type, virtio.gso_size) = (NOT_SEGMENTED, 0);
        }
        let mut part = vec![0; VIRTIO_NET_HDR_LEN];
        virtio.encode(&mut part).expect("there is room");
        let mut ip = self.ip.to_header();
        ip.total_len = (self.header_bytes() + span.len()) as u16;
        ip.header_checksum = ip.calc_header_checksum();
        part.extend(ip.to_bytes());
        match &self.transport {
            Transport::Tcp(tcp) => {
                let (mut tcp, is_last) = (tcp.to_header(), span.end == self.payload.len());
                tcp.sequence_number = tcp.sequence_number.wrapping_add(span.start as u32);
                (tcp.fin, tcp.psh) = (tcp.fin && is_last, tcp.psh && is_last);
                part.extend(tcp.to_bytes());
            }
            Transport::Udp(udp) => {
                let length = (UdpHeader::LEN + span.len()) as u16;
                part.extend(UdpHeader { length, ..udp.to_header() }.to_bytes());
            }
            Transport::Other => {}
        }
        part.extend_from_slice(&self.payload[span]);
        part
    }
}
